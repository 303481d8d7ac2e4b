# phpredis's `RedisCluster` runs part of a `MULTI` at shard addresses

**Found** by a model that tested the clients. Open.

**Symptom.** The slot's node was killed between two commands of a `MULTI`. `exec()` returned `false`, but a sold seat was overwritten despite its `CHECK`, and half of a transfer committed, in 3 of 3 runs.
A connection that breaks without a crash does the same. At client addresses nothing ran. Without a pause inside the transaction, 8 kills split none of 36,316 transfers.

**Cause.** If phpredis 5.3.7 cannot write to a slot's master, it sends the command to any other master, also in `MULTI` mode and without a `MULTI` there. It relies on `-MOVED`.
A shard address shows it several masters, and each runs any key. The stray command has the bytes of an ordinary write, on an ordinary connection.

**Attempt.** A trial build showed one master in reply to `CLUSTER SLOTS` in upper case, which is all that phpredis sends on its topology connection. Both cases then threw, and changed nothing.
It was not kept, because every program that reads the owners of the slots sends the same bytes: `onetrip bench`, the load tools, and node-redis without a handshake.
A regression script that picks its keys by partition failed at its start. The hop that a shard address saves is its only purpose, so this fix amounts to removing the feature.

These were considered and not built:

| Option | Why not |
| --- | --- |
| Refuse a write outside `MULTI` for another node's slot | The substitute of a dead node must run its slots, and is where the stray write goes. Without `-MOVED`, a client would also be refused for good after a slot moves |
| Reply `-MOVED` | The substitute has no node to name, and the manual promises that none is sent |
| Refuse the `MULTI` of a client that waits for its `+OK` | phpredis and redis-cli would lose every transaction. A pipeline that TCP divides after `MULTI` would run its commands singly |

**Workaround.** Client addresses, or `onetrip_exec`, which is one command.

**Test.** `clients.TestPhpredisClusterRunsNoPartOfAnInterruptedMulti`. Its case at a shard address is an expected failure.

**Since then.** With [`shard_topology = "owners"`](../design/shard-topology.md), another master replies `-MOVED` to the stray command, unless it is the only one left. `clients.TestPhpredisClusterRunsNoPartOfAnInterruptedMultiAtOwners` shows it.
