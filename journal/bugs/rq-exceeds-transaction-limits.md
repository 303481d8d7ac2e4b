# rq's transactions exceed the limits

Scripts `rq_fails_successful_job_with_dependents` and `rq_scheduler_never_enqueues_backlog`. Found by a model that tested the clients.

| Symptom | Cause | State |
| --- | --- | --- |
| A successful job with 1,100 dependents is marked `failed`, and none is enqueued | rq reads them in one `MULTI`, and enqueues them in another. A transaction had 1,024 keys | Fixed up to the other limits |
| The scheduler exits at every start once 1,000 due jobs have 5 KB each | It reads them in one `MULTI`, whose reply has 4 MiB | Open |

**Fix,** under cluster version 2. A transaction has 8,192 keys. The client's node checks that, and replicas already ran an `MGET` of 16,384 keys as a transaction.
One that may access unnamed keys keeps 1,024, since the cost of a script's accesses and of immediate refunds was bounded for that number.

**Cost.** None for other requests. The [cost check](uncharged-work-stalls-partition.md) has eleven new transactions of 8,192 keys, among them expired holds with 16 refunds each.
The highest takes 10 million of the 500 million blocks, and 25 of the 512 MiB.

**What remains.** The number of dependents is unbounded, and [rq's heartbeat](rq-restarts-enqueueing-dependents.md) usually limits it first: the script with 1,100 passes only with local reads.

The limit on a reply was not raised. The scheduler writes each job again in its next transaction, so the limit on a request would have to rise too.
The sizes of a token's record, of a backup's row and of a client's memory derive from those two. With arguments of 3,000 bytes the script passes. A higher limit would only move that size:

1. The batch has 1,000 jobs, and each may have 1 MiB. So a limit that admits every batch is above 1 GiB, for the reply and for the next request.
2. That request is one atomic transaction. A majority of sites must store it within its deadline of 4 s, which takes over 2 Gbit/s to each, and the partition's later writes wait behind it.
3. The node cannot shorten the batch. rq selects it with `ZRANGEBYSCORE ... LIMIT 0 1000`, to which fewer members are a wrong answer.

**Tests.** `TestTransactionOfNamedKeysHasTheHigherKeyLimit`, `TestTransactionKeepsTheLowerKeyLimitBeforeTheFinalization`, `TestCostAtTheLimitsIsBounded`, and `TestRQ` with 1,100 jobs in two partitions.
`TestListedLibrariesRunWhole` has an expected failure for the scheduler.
