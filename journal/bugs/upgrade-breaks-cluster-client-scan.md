# After an upgrade, a running cluster client cannot use `SCAN` or `DBSIZE`

**Found** by a model that tested the clients.

**Symptom.** Cluster clients of go-redis and node-redis kept running while nodes with a `shard_address` were upgraded from 387382e. Their writes recovered, but each `SCAN` and `DBSIZE` got the error that names the `client_address`.

**Cause.** 387382e directed those clients to the shard addresses. They reload the topology from the nodes that they know, and a shard address shows only shard addresses.

**Why the server is unchanged.** It cannot tell such a client from one that was given shard addresses on purpose. Answering there would bring back [wrong counts](../design/cluster-key-counts.md), and showing client addresses there
would remove their use. The error is explicit, and no answer is wrong.

**Later.** go-redis is now [shown the client addresses](cluster-client-reorders-once.md) for another reason, so its errors end at its next reload. node-redis still stays.

**Remedy.** The changelog has the upgrade step: restart those programs.

**Rejected by reasoning, and not built.** Each of these changes what a running client is shown or told, and the server knows a client only by its IP address.

| Option | Counterexample |
| --- | --- |
| After the error, show that host the client addresses | Its other programs change their master, and a library then [sends `EXEC` without its `WATCH`](guard-on-another-connection.md) |
| Answer with `-MOVED` to a client address | The client asks every master, so it sums the whole count once for each |
| One shard address answers for all, the others with nothing | redis-py asks one node, and go-redis sends a tagged `SCAN` to the slot's master |

**Test.** `clients.TestClusterClientFromBeforeTheUpgradeCountsKeys` is expected to fail. It gives go-redis the topology of the shard addresses, as 387382e did.

**Since then.** This is a [documented limit](../../docs/clients.md#limits-of-the-libraries), and the expected failure became `TestClusterClientFromBeforeTheUpgradeGetsErrorsForKeyspaceReads`.
