# At shard addresses, a library sends one key's `ONCE` writes to different nodes

**Found** by a model that tested the clients. At 387382e it also showed at the client address.

**Symptom.** A go-redis cluster client at a `shard_address` pipelined `ONCE t1 SET seat held` and `ONCE t2 SET seat sold`. Both replied `OK`, and the seat was `held` in about a third of 180 pipelines.
ioredis's cluster client did the same with two calls that were not awaited, in 3 of 20 pairs, but not in a `pipeline()`.
It also sent a transaction of only `ONEXPIRE` to another node than its `WATCH`, in 14 of 20, where it [ran unguarded](ioredis-exec-misses-watch.md). With a `GET` in the transaction, none did. None of this showed at the client address.

**Cause.** Neither library takes key positions from `COMMAND` by default. go-redis routes an unknown command by its first argument, here the token, and ioredis sends it to a random master.
Each node then gets one of the writes, on its own connection.

**Why no node can restore the order.** Two independent connections of one program may send the same two requests in either order, and nothing in a request names the other.

**Rejected by reasoning, and not built.**

| Option | Counterexample or cost |
| --- | --- |
| `-MOVED` for a `ONCE` at a node that does not own its slot | If only the first write is misrouted, the second has run before the first is resent |
| An error in that case | The same pipeline then runs only its second write. Released programs with random tokens would fail at most nodes |

**Fix.** A connection whose `CLIENT SETINFO` names go-redis, ioredis or [redis-py](redis-py-reorders-once-msetex.md) is shown the topology of the client address, with one master, at a shard address too. No pipeline of 60 was then out of order.

**Cost.** Those libraries take the hop inside the site, which is [not measured at full load](../design/cluster-key-counts.md), and one client host uses one node. They must be able to reach the client addresses.

**What remains.** A client with go-redis's `DisableIdentity` or ioredis's `disableClientInfo` is not recognized, and routes directly. With go-redis, `SetFirstKeyPos(3)` on each `ONCE` then keeps the order.

**Tests.** `clients.TestClusterPipelineKeepsOrderOfOnceWithDefaultSettings`, `TestClusterPipelineKeepsOrderOfOnceWithKeyPosition` and `server.TestMisroutingLibraryIsShownOneMasterAtShardAddress`.
`TestClusterPipelineKeepsOrderOfOnceWithoutLibraryName` is expected to fail. `TestEachKeyIsCountedOnce` now needs `DisableIdentity` for its errors at a shard address, and expects right counts without it.

**Since then.** The rejected error was [built after all](libraries-miss-keys-of-own-commands.md), once `onetrip_exec` gave those programs an alternative.
