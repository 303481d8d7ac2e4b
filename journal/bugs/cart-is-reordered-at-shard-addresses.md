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

**Tests.** `clients.TestPipelineKeepsOrderOfCartAndLaterWriteAtShardAddress` and `server.TestMisroutingLibraryIsShownOneMasterAtShardAddress`.

## Clients without one of those names

They still had several masters. The node of the later write cannot know of the cart, so a client must either have one master or run no command on several slots.

**Fix.** From cluster version 2 on, each connection to a shard address has one of those. A connection that has sent `HELLO` or any library name is shown one master. That includes go-redis with `DisableIdentity`,
which the released manual recommends with `onetrip_exec`. Its topology has only shard addresses, so it needs no other port. A connection without a handshake is still shown the owners of the slots,
and gets `-CROSSSLOT` for a command or transaction on several slots, as from Redis Cluster. The topology waits for the finalization, since reloads from nodes of two releases would otherwise change the master each time.

| Option | Why not |
| --- | --- |
| Refuse several slots for every unrecognized client | The released manual's program would lose all its carts at the upgrade |
| One master for every client | No client could save the hop. `onetrip bench` and other tools read the owners of the slots from `CLUSTER SLOTS` |

**Cost.** A client with a handshake takes the hop inside the site, and one client host uses one node, which changes if its source address does. A client without one must send commands on several slots to a client address.
Each of its commands has its keys extracted and hashed once more. None of that was measured.

**Incomplete,** as a model that reviewed the fix found. ioredis with `disableClientInfo` loads its topology on a RESP2 connection without a handshake, and sends `HELLO 3` on its others. So it had several masters and its carts ran:
23 to 30 of 30 pipelines were reordered. The name of that connection, `ioredis-cluster(refresher)`, now counts as a handshake. Another name does not, since a program may name only the connections of its commands.

**Regression,** found by a model that reviewed that repair. The one master was chosen by the source address of each reload. With a varying address and a reload every 200 ms, `EXEC` ran at another node than its `WATCH`
and overwrote a newer value in 5 of 30 transactions. From cluster version 2, that connection gets the master of all ioredis clients, at a client address too (`server.TestMasterOfUnnamedIoredisIsIndependentOfSourceAddress`).
So those clients share one node, and their master can change once at the finalization.

**Open regression,** found by a model that reviewed that fix. The change of master also hits a client with a fixed source address at a client address, which the finalization did not move before.
With a reload between `WATCH` and `EXEC`, 6 of 8 such clients overwrote a newer value, in two runs. None did without the finalization, or without the fix. `server.TestFinalizationKeepsMasterOfUnnamedIoredisAtClientAddress` is expected to fail.
A trial build that applied the rule only at shard addresses passed both scenarios. It leaves a varying source address at a client address as in the fourth release, where 3 to 8 of about 30 transactions lost their `WATCH`.

**What remains.** A client with a handshake keeps several masters if it has them from before the finalization, from its configuration, or from another connection that sent none.
node-redis with RESP2 and `disableClientInfo` only in `rootNodes` reordered 29 of 30 pipelines. That case of `TestPipelineKeepsOrderOfCartAndLaterWriteAtShardAddress` is expected to fail.

**Tests.** `clients.TestPipelineKeepsOrderOfCartAndLaterWriteWithoutLibraryName`, `server.TestOnlyClientWithoutHandshakeIsShownSeveralMasters` and `TestClientWithSeveralMastersIsRefusedCommandsOnSeveralSlots`.
