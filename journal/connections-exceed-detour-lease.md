# Many connections on a slow detour got unknown outcomes

**Found by** a model that tested [the pacing of detours](detour-refuses-pipeline.md).

**Symptom.** Five sites had two nodes each, one node stopped, and peer connections of a steady 1 MB/s. When 30 connections each pipelined about 150 kB, about 100 writes got `-UNKNOWN` in 4 of 7 bursts.

**Cause.** Each flow could queue 64 KiB beyond the link's budget. Their sum delayed the renewal of the lease, and the link was reset.

**Fix.** The link counts the bytes that all flows have queued beyond its budget. From 64 KiB on, every flow with 1 KiB or more waits.

**Failed attempt.** A version that let each flow's first request pass changed nothing for 400 connections with one write each.

**Cost.** Such a request can wait for a flush, or up to 0.8 s on a link without a budget. Three alternating runs of `redis-benchmark` on busy processors showed no difference beyond their noise for values of 100 bytes to 200 kB.

**Test.** `nodesim.TestManyConnectionsOnASlowDetourGetNoUnknownOutcome`: none of 400 writes is unknown, against about 155.

## What remains

Flows below 1 KiB never wait for a link that is not saturated yet, since a waiting flow loses the share of light connections. With 2,500 writes of 900 bytes at 500 kB/s, about 1,100 get an error other than `-OVERLOADED`.
`TestLightConnectionsOnASlowDetourGetNoUnknownOutcome` is expected to fail.

On real processes, 1 of 8 of the bursts above still had unknown outcomes. So did 4 of 26 bursts of three long pipelines at a steady 300 kB/s, against 4 of 7.
The cause was not found. The processors were shared with other load, and the simulator shows no such error for three pipelines at that rate.
