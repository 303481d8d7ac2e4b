# The status page is untrue during some faults

Row R6. A model that watched the page under faults found these. `TestOverviewIsTrueDuringFaults` has a subtest for the first four.

| Symptom | Cause | State |
| --- | --- | --- |
| "A wall clock is wrong" after a restart without a majority | The report read the clock's error before the node had the cluster's time. The metric checked for that, and the report did not | Fixed: it reports no error until then. The subtest saw the warning before the fix |
| Refused writes count as writes of a hot key | Keys were sampled at admission | Fixed: a sample is drawn there, and counts after the execution |
| A key that a transaction only reads counts as written | The kind of the operation applied to all its keys | Fixed: that of each instruction applies. All keys of a script that can write still count |
| Floors double after a restart during packet loss | The baseline is the lowest round trip since the start, and all of those have loss | Fixed: each node's report has its baseline, and the lowest counts. It remains if every node has started during the loss |
| A running site behind a cut link shows "0 of 1" nodes up, and the map sends over that link | The page counts the nodes that answer its own node | The count is fixed: it is "? of 1" for a site that others hear, and at an isolated node. `TestPageDoesNotCountARunningSiteBehindACutLinkAsDown` replaces a subtest which required that the report list those nodes as reachable. The map now draws a message through the fastest relay |
| After a node's death the page shows 131 ms and "100% in one round trip", where clients see 230 ms | Latency is measured at the replica, and counts for its site, without the hop from the client's node | Fixed under cluster version 2: the client's router flags an operation that it sends to another site, and measures it. The page leaves it out at the replica. The metrics and the planner's input are unchanged. `nodesim.TestOverviewShowsLatencyOfClientsAfterNodeFailure` showed 63 ms for 132 ms before |
| The page stays green for 10 s while its node is paused | A poll every 2 s has a timeout of 8 s | Fixed: the verdict is withdrawn once a poll takes 3.5 s. `TestPageIsNotGreenAfterThreeMissedRefreshes` |

**Cost.** An ordinary operation has two more branches. A detoured one takes one more lock at its node.
