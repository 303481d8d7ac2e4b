# Admission refused after 333 ms, and its throttle outlasted an overload

A model that reviewed the tests' history found it. The speed work of f111dd3 changed two behaviours, and adapted their tests. No release has it.

| Test | At 387382e, and now | At f111dd3 |
| --- | --- | --- |
| `partition.TestAdmissionDelaysThenShedsWhileSaturated` | Steady arrivals are not shed for 900 ms | Only one burst is not. A rising demand was shed after 333 ms |
| `router.TestThrottlePassesLittleMoreThanTheReplicaAccepts` | No throttle remains 600 ms after the overload | None remains after 1.2 s, since its own refusals prolonged it |

The short wait is removed. A throttle now ends 500 ms after the replica's last refusal, unless its credits are used up and the replica has stopped answering.

The cost is the gain of that [speed change](../design/credit-throttle.md#goodput-and-latency). In the model at 1.2 and 2 times the capacity, the p99 with the onset is 1.2 s again, instead of 0.5 and 0.6 s.

Two tests of f111dd3 required the short wait. `TestRisingDemandWaitsOneSecondBeforeItIsShed` replaces the one for a third of a second.
`TestOverloadedClusterUsesItsCapacityAtALowLatency` keeps its loads and bounds, but no longer counts admission's wait before a site's first refusal.
