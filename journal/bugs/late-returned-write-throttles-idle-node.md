# A write that was returned late throttled an idle node

Found by a model that tested the [rerouting of returned requests](excluded-replica-keeps-requests.md). One site of three was cut off for 2.2 s with five writes in flight.
They got `-OVERLOADED`, and so did 300 of the connection's next 400 writes.

The replica returned the writes when they were too late to start. The router forwarded them anyway, and the next replica shed them. The throttle ignores
the refusal of a late command, but judged lateness by the arrival at the router.

The throttle now uses the time of the latest handover. A returned request that is too late keeps the refusal of the replica that returned it.

Test: `router.TestLateReturnedWriteKeepsItsRefusalAndStartsNoThrottle`.
