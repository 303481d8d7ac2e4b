# Default scripts of queue libraries exceed the limits

Row W8, scripts `bullmq_fails_successful_jobs`, `bullmq_never_recovers_stalled_jobs`, `asynq_never_runs_large_group` and `script_charges_each_append`. Found by models that tested the clients and the limits.

**Symptom.** BullMQ recorded successful jobs as failed once 1,500 old ones were due for removal, and never recovered 1,000 stalled jobs. asynq never ran a group of 6,000. 600 `APPEND`s of 100 bytes were refused.

**Causes.** Those scripts handle a whole backlog at once, and an undone script meets the same backlog again. A call that extends a value or sets its deadline was charged for the whole value each time, although the store writes it once.

**Fix,** under cluster version 2. A script has 5 million steps instead of 1 million, and 32,768 keys instead of 8,192. A value is charged once.

| Batch | Steps | Work | Keys | Time on a busy core |
| --- | --- | --- | --- | --- |
| 3,000 stalled jobs | 3.6 million | 12 MiB | 6,007 | 214 ms |
| 5,000 completed jobs | 1.5 million | 0.6 MiB | 30,002 | 111 ms |
| A group of 20,000, before the next fix | 2.9 million | 25 MiB | 3 | 159 ms |

An argument of a call costs under three steps, but `XACK` executes 800 basic blocks for it. Five times the steps would have broken the [bound on cost](uncharged-work-stalls-partition.md),
and a higher charge would have refused scripts that work today. So the arguments have a limit of their own, 500,000, where the check's script passed about 370,000 in a million steps.

**Pages that a transaction has written.** Each `ZADD` of a batch was charged for its whole path again, at a rate that allows for a scan of each page. That refused the group of 20,000.
It also lost 7,999 of 8,000 Sidekiq jobs, as a model that tested the clients found: Sidekiq removes the jobs of one due time, and adds the others again in a `MULTI`, which was refused.
A command with the flag `fast` only searches such a page, and now pays a fifth. A group of 30,000 then passes, and one of 35,000 reaches the limit on steps. A `MULTI` admits 10,000 such jobs, but not 12,000.
Charging each page once would leave the repeated scans of other commands unbounded.

**Cost.** An endless script now occupies its partition five times as long.

**What remains.** The batches are unbounded and the limits are not, so a larger backlog still fails at each attempt. The manual gives the sizes.

**Tests.** `TestBatchesOfQueueLibrariesAreWithinTheLimits`, `TestScriptIsChargedOnceForTheValueThatItExtends`, `TestArgumentsOfCallsAreLimited`, `buffered_page_charge_test.go`. `TestGroupBeyondTheStepLimitIsMoved` is expected to fail.
