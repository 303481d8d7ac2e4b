# Cluster clients kept using a dead node

Found at 387382e by a model that tested the clients. Onetrip sends no `MOVED`, so a library leaves a dead master only if it reloads the topology itself.

## The booking example

`ConfirmHold` dialled a dead node for 61 s, by which time the hold had expired. go-redis 9.24 reloads after a failed single command, but not
after a failed transaction. The example now calls `ReloadState` after each attempt without a reply, and the manual shortens the
periodic reload. `booking.TestClusterClientConfirmsHoldAfterItsMasterDies` shows it. The finder's reproduction looks for the master among the shard addresses,
where a client address no longer shows it. With that look-up corrected, `ConfirmHold` succeeds after 1.8 s.

## redis-py and `ONCE`

All 296 attempts in 30 s went to the dead node. `ONCE` had the flag `movablekeys`, for which redis-py sends `COMMAND GETKEYS` to its default node,
outside the code that handles a connection error. The flag is gone, which also saves a request. The fixed key position is wrong only for
`ONCE token MSETEX`, where it [could reorder a pipeline](redis-py-reorders-once-msetex.md). `clients.TestRedisPyClusterLeavesItsDeadMaster` shows it.

## redis-py and `MSETEX`

It had the same flag and the same symptom. It kept the flag at first, so that its `COMMAND INFO` would equal that of Redis. But a client needs only the slot, and all keys of a write share one.
So it now declares its first key, and `COMMAND GETKEYS` still returns all. Keys of several slots get the server's `-CROSSSLOT` instead of the library's exception.
`clients.TestRedisPyMSetExLeavesDeadMaster` shows it.

## redis-py and transactions (open)

The same model found at f111dd3 that redis-py never leaves a dead node if it sends only transactions. It reloads at every fifth error, but counts
for each pipeline, and a pipeline makes four attempts. No running node receives a byte from that client, so the server cannot fix it.
`reinitialize_steps=1` does, which the test above checks. `clients.TestRedisPyTransactionLeavesDeadMasterWithDefaultSettings` is expected to fail.

In the source of redis-py 7.4, `RedisCluster.pipeline` creates a `ClusterPipeline` whose `reinitialize_counter` is 0. `TransactionStrategy` takes the slot's first node from the cached topology and never a replica,
and `_reinitialize_on_error` is its only reload. The number of attempts and the step are arguments of the constructor, which no reply changes. So the server decides only the one address that is dialled, and any node's address can die.

Redis 8.8 shows the same. With three masters and three replicas, a master was killed, and 7 s later a new client wrote to its successor. An older client's three transactions all went to the dead address,
as did another's three `MSETEX` commands.

**Since then.** This is a [documented limit](../../docs/clients.md#limits-of-the-libraries), and the expected failure became `TestRedisPyTransactionKeepsDeadMasterWithDefaultSettings`.
