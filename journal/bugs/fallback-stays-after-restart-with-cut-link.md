# A coordinator that restarted during a cut kept the fallback scheme

A model that read the code suspected this. The planner needed a round trip for every pair of live sites, and a link that has been cut since its ends started has none.
The partition served, but never returned to its pinned scheme, and `auto` did not adapt.

Such a link now counts with the round trip through its best relay, which is the path that its data takes. A founding still waits for every measurement.
A scheme that would put a delegate behind a cut link is [still refused](../design/static-cuts.md), and the fallback then stays until the link works. That costs only latency.

Test: `nodesim.TestRestartedCoordinatorPlansDespiteAnUnmeasuredLink`.
