# At shard addresses, a library sends one key's `ONCE` writes to different nodes

**Found** by a model that tested the clients. It is open. At 387382e it also showed at the client address.

**Symptom.** A go-redis cluster client at a `shard_address` pipelined `ONCE t1 SET seat held` and `ONCE t2 SET seat sold`. Both replied `OK`, and the seat was `held` in about a third of 180 pipelines.
ioredis's cluster client did the same with two calls that were not awaited, in 3 of 20 pairs, but not in a `pipeline()`.
It also sent a transaction of only `ONEXPIRE` to another node than its `WATCH`, in 14 of 20, where it [ran unguarded](guard-on-another-connection.md). With a `GET` in the transaction, none did. None of this showed at the client address.

**Cause.** Neither library takes key positions from `COMMAND` by default. go-redis routes an unknown command by its first argument, here the token, and ioredis sends it to a random master.
Each node then gets one of the writes, on its own connection.

**Why no node can restore the order.** Two independent connections of one program may send the same two requests in either order, and nothing in a request names the other.

**Rejected by reasoning, and not built.**

| Option | Counterexample or cost |
| --- | --- |
| `-MOVED` for a `ONCE` at a node that does not own its slot | If only the first write is misrouted, the second has run before the first is resent |
| An error in that case | The same pipeline then runs only its second write. Released programs with random tokens would fail at most nodes |
| Show one master at a shard address to clients that name these libraries | It would keep the order. But shard addresses would then do nothing for those libraries, in every program. A client address already gives that topology |

**Remedy.** Use client addresses. With go-redis, `SetFirstKeyPos(3)` on the command also keeps the order, as does a token with the key's hash tag.

**Tests.** `clients.TestClusterPipelineKeepsOrderOfOnceWithDefaultSettings` is expected to fail. `TestClusterPipelineKeepsOrderOfOnceWithKeyPosition` covers the remedy.
