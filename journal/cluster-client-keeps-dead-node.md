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
`ONCE token MSETEX`, where it costs a hop at most. `clients.TestRedisPyClusterLeavesItsDeadMaster` shows it.

`MSETEX` itself keeps the flag, because its `COMMAND INFO` must equal that of Redis. By its source, redis-py has the same problem with it there.

## redis-py and transactions (open)

The same model found at f111dd3 that redis-py never leaves a dead node if it sends only transactions. It reloads at every fifth error, but counts
for each pipeline, and a pipeline makes four attempts. No running node receives a byte from that client, so the server cannot fix it.
`reinitialize_steps=1` does, which the test above checks. `clients.TestRedisPyTransactionLeavesDeadMasterWithDefaultSettings` is expected to fail.
