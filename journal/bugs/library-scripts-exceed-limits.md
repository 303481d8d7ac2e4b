# Default scripts of queue libraries exceed the limits

Row W8, scripts `bullmq_fails_successful_jobs`, `bullmq_never_recovers_stalled_jobs`, `asynq_never_runs_large_group` and `script_charges_each_append`. Found by models that tested the clients and the limits.

**Symptom.** BullMQ recorded successful jobs as failed once 1,500 old ones were due for removal, and never recovered 1,000 stalled jobs. asynq never ran a group of 6,000. 600 `APPEND`s of 100 bytes were refused.

**Causes.** Those scripts handle a whole backlog at once, and an undone script meets the same backlog again. A call that extends a value or sets its deadline was charged for the whole value each time, although the store writes it once.

**Fix,** under cluster version 2. A script has 5 million steps instead of 1 million, and 32,768 keys instead of 8,192. A value is charged once.

| Batch | Steps | Work | Keys | Time on a busy core |
| --- | --- | --- | --- | --- |
| 3,000 stalled jobs | 3.6 million | 12 MiB | 6,007 | 214 ms |
| 5,000 completed jobs | 1.5 million | 0.6 MiB | 30,002 | 111 ms |
| A group of 20,000, which still exceeds the work limit | 2.9 million | 25 MiB | 3 | 159 ms |

An argument of a call costs under three steps, but `XACK` executes 800 basic blocks for it. Five times the steps would have broken the [bound on cost](uncharged-work-stalls-partition.md),
and a higher charge would have refused scripts that work today. So the arguments have a limit of their own, 500,000, where the check's script passed about 370,000 in a million steps.

**Cost.** An endless script now occupies its partition five times as long.

**What remains.** The batches are unbounded and the limits are not, so a larger backlog still fails at each attempt. The manual gives the sizes.

**Tests.** `TestBatchesOfQueueLibrariesAreWithinTheLimits`, `TestScriptIsChargedOnceForTheValueThatItExtends`, `TestArgumentsOfCallsAreLimited`.
The known issue of a full Lua table now reaches the limit on allocations before that on steps.
