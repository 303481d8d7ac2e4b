# A node with a faulty clock failed writes that another site could serve

A model that tested expiry stepped one wall clock by 50 ms every 150 ms. Each `SET ... EX`, `ONCE` and `TTL` at that node got `-NOQUORUM`, and it stayed ready.
Each step discards the node's samples, so it never had an upper end of its interval. The [simulator](../reviews/liveness-findings.md) had shown a related case:
a voter whose protocol clock is far ahead fails its own writes, unless there is a spare site so that it can stand by.

## Fix

Both keep voting, but stop serving and [return their requests](excluded-replica-keeps-requests.md). The first does so after 1 s without an upper end.
The second does so while most peers report that its messages arrive over 1 s before their send time. Its own measurement would not do:
to a replica with a long input queue, all peers seem to be behind too.

Keeping the samples across a step was no option, because a step looks like a suspend (rule T3).

## Cost

Commands of the first second are late by up to that second. A node is not ready until its protocol clock has slewed back, which takes 20 times the error.

Tests: `nodesim.TestSteppingClockFailsNoCommand`, `partition.TestNeededVoterWithClockAheadDoesNotServe` and `sim.TestNeededVoterReportsThatItsClockIsAhead`.
