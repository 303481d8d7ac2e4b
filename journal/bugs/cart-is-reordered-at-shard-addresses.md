# A pipelined cart is reordered at shard addresses

**Found** by a model that tested the clients, at 51c30799.

**Symptom.** valkey-glide's or node-redis's cluster client at a `shard_address` pipelined an `onetrip_exec` on two slots, and a write of its second key. Both succeeded,
and the first value stayed in 13 to 16 of 40 pipelines. At the client address it stayed in none of 80.

**Cause.** A library routes a command by its first key. The two writes reached different nodes, and [no node can restore their order](cluster-client-reorders-once.md).

**Fix.** A shard address shows these two libraries one master, as it already did go-redis, ioredis and redis-py.

**Cost.** They take the hop inside the site, and must be able to reach the client addresses. A running client keeps its topology until it reloads that.
In a rolling upgrade, node-redis did not reload, and still reordered 15 of 40 pipelines 45 s after the finalization. Its program must be restarted.

**Regression,** found by a model that reviewed the fix. An upgraded node also stopped refusing valkey-glide's bare `ONCE`, while nodes of the fourth release still showed several masters.
In 15 of 100 pipelines it took effect after a later `SET`. That refusal is now as in the fourth release (`server.TestShardAddressRefusesOwnCommandsInEveryTopology`).

**What remains.** A client without one of those names still has several masters. The node of the later write cannot know of the cart, so only a refusal of every command on several slots would protect it.
That was not built. The released manual recommends `onetrip_exec` with `DisableIdentity` at shard addresses, so the upgrade would refuse all carts of such a program, even if it never pipelines a shared key.

**Tests.** `clients.TestPipelineKeepsOrderOfCartAndLaterWriteAtShardAddress` and `server.TestMisroutingLibraryIsShownOneMasterAtShardAddress`.
`TestPipelineKeepsOrderOfCartAndLaterWriteWithoutLibraryName` is expected to fail.
