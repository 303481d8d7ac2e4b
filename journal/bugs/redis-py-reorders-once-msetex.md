# At shard addresses, redis-py reordered a pipeline with `ONCE token MSETEX`

**Found** by a model that reviewed the [fix for go-redis and ioredis](cluster-client-reorders-once.md), from another tester's reading. 387382e, which showed redis-py one master, does not have it.

**Symptom.** With three nodes a site, redis-py's cluster client pipelined `ONCE t1 MSETEX 1 seat held EX 600` and `ONCE t2 SET seat sold`. Both succeeded, and the seat was `held` in 41 of 60 pipelines.
With `MSET`, without `ONCE`, or at the client address, none was.

**Cause.** `COMMAND` gives `ONCE` the [fixed key position 3](cluster-client-keeps-dead-node.md#redis-py-and-once), where `MSETEX` has its key count. redis-py sent the write to the master of the key `1`.

**Fix.** redis-py is shown one master at a shard address too. No pipeline of 60 was then out of order. The flag `movablekeys` would bring back a client that never leaves a dead node.

**Cost.** redis-py takes the hop inside the site, as at 387382e, and must be able to reach the client addresses. Of the tested libraries, only node-redis saves the hop with default settings.
A client that sends no library name is not recognized.

**Tests.** `clients.TestRedisPyPipelineKeepsOrderOfOnceMSetEx` and `server.TestMisroutingLibraryIsShownOneMasterAtShardAddress`, whose library with several masters is now node-redis.
