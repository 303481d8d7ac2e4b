# Libraries do not know the keys of Onetrip's own commands

**Symptoms.** valkey-glide 2.6 pipelined `ONCE token SET seat held` and `SET seat sold` at a shard address of a site with three nodes. 263 of 300 seats ended as
`held`, and every reply was `OK`. With ioredis's `keyPrefix`, [`CHECK` guarded another key](key-prefix-disables-check.md) than the one written.

**Cause.** Libraries take key positions from a built-in table. [Recognizing them by name](cluster-client-reorders-once.md) covers only those that were tested.

**Fix.** [`onetrip_exec`](../design/onetrip-exec.md) puts the keys where every library looks. The bare forms stay, with two refusals that name it.

## A bare command on another node's slot

A shard address refuses `ONCE`, `RESOLVE`, `ONEXPIRE` and `STALEGET` unless it is shown as the master of the first key, or the library is one of the three with a single master.
The same pipeline then left 0 of 300 seats held. A misrouting program fails on most calls, so its author finds out at once.

There is no `MOVED`, so a correct client can have an outdated topology. The question was which former slots to accept.

| Option | Result |
| --- | --- |
| None | By reasoning, each rebalance gives errors to correct clients until they reload |
| Each slot that was shown during the connection's life | By reasoning, one outage disables the refusal at the substitute for good |
| Two minutes for every former slot | Built first. A test beside other load on four cores then had a misrouted `ONCE` accepted in its 84th pipeline. The likely cause is a brief stall that made the node a substitute; that was not traced |
| Two minutes after a move, and after a substitution as long as it lasted, if that is less | Chosen. A stall of 300 ms is followed by 300 ms |

Two minutes is twice the default reload interval of go-redis. Before a refusal the node refreshes its view, because a neighbour may have shown the client a newer one.

**What remains.** While the topology changes, a misrouted command can be accepted. node-redis, which has no periodic reload by default, gets errors for bare commands once the time has passed.

## `CHECK` without the prefix

From a connection that names itself ioredis, `EXEC` refuses a transaction that checks a key without writing it, and writes a key that ends with that one.
`TOKEN` and `ONEXPIRE` do not count as writes: their keys lack the prefix too, so the hold recipe would otherwise pass. Other clients pay one nil check for each queued command.

**What remains.** A bare `ONCE` or `STALEGET` without the prefix is a valid command on another key, and so is a `CHECK` of a key that the transaction does not write.

**Tests.** `clients.TestGlidePipelineKeepsOrder`, `TestClusterPipelineKeepsOrderOfOnceWithoutLibraryName`, `TestIoredisKeyPrefixCoversCallsAndSkipsOnce`, and `server/misrouted_test.go`.

**Since then.** A [review](../reviews/clients-and-onetrip-exec.md) traced the accepted `ONCE`, and made the rule for former slots depend on the connection.
