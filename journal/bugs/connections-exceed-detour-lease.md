# Many connections on a slow detour got unknown outcomes

**Found by** a model that tested [the pacing of detours](detour-refuses-pipeline.md).

**Symptom.** Five sites had two nodes each, one node stopped, and peer connections of a steady 1 MB/s. When 30 connections each pipelined about 150 kB, about 100 writes got `-UNKNOWN` in 4 of 7 bursts.

**Cause.** Each flow could queue 64 KiB beyond the link's budget. Their sum delayed the renewal of the lease, and the link was reset.

**Fix.** The link counts the bytes that all flows have queued beyond its budget. From 64 KiB on, every flow with 1 KiB or more waits.

**Failed attempt.** A version that let each flow's first request pass changed nothing for 400 connections with one write each.

**Cost.** Such a request can wait for a flush, or up to 0.8 s on a link without a budget. Three alternating runs of `redis-benchmark` on busy processors showed no difference beyond their noise for values of 100 bytes to 200 kB.

**Test.** `nodesim.TestManyConnectionsOnASlowDetourGetNoUnknownOutcome`: none of 400 writes is unknown, against about 155.

## Light connections

Flows below 1 KiB never waited for a link that was not saturated yet, since a waiting flow loses the share of light connections. With 2,500 writes of 900 bytes at 500 kB/s, about 1,100 got an error other than `-OVERLOADED`.

**Fix.** The link counts the entries below 1 KiB that it queues beyond its budget, and each tick pays for half of its rate. From 64 KiB on, light flows wait too. A pipeline of long commands does not make them wait.

**Cost.** During such a burst, a light connection's command can wait or get `-OVERLOADED`.

**Test.** `nodesim.TestLightConnectionsOnASlowFallbackRouteGetNoUnknownOutcome`.

## A backlog was unpaced on its next detour

On real processes, 1 of 8 of the bursts above still had unknown outcomes. So did 4 of 26 bursts of three long pipelines at a steady 300 kB/s, against 4 of 7.
A later trace of the router explained both failures among 22 bursts at 1 MB/s. None of 14 bursts at 300 kB/s failed then, so those remain untraced.

The backlog changed to a second detour after it had waited over 0.8 s. Only heartbeats had measured that link, and none had found a budget within `maxLinkWait`, so no request waited any longer.
Nor had they found it saturated, so none was refused. One flush sent 0.8 to 1.3 MB, and the peer reset the link when the lease ended.
Draining the first detour's site a second into a burst of 400 writes of 20 kB gave `-UNKNOWN` in 2 of 5 bursts, against 0 of 5 without the drain. Three with the drain had `-NOQUORUM`, which was not traced.

**Fix.** `maxLinkWait` now counts from the start of the flow's wait for that link. Applying it only to a congested link also passes the test, but would refuse commands that are now only delayed
while a replica uses the whole budget. A backlog that changed its detour within about 0.4 s of its start deadline skipped the wait too; what exceeds the budget is now refused.

With one connection, 400 writes of 20 kB and that drain, 2 of 5 bursts had about 300 unknown outcomes before, and 0 of 5 after.
The cost is a further wait of up to 0.8 s, within the start deadline, before a saturated second detour refuses.

**Tests.** `router.TestBacklogStaysPacedOnItsNextDetour` and `TestLateBacklogIsNotSentAtOnceOnItsNextDetour`.
