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

**Tests.** `TestBatchesOfQueueLibrariesAreWithinTheLimits`, `TestScriptIsChargedOnceForTheValueThatItExtends`, `TestArgumentsOfCallsAreLimited`, `buffered_page_charge_test.go`.

## Sidekiq

Higher limits only moved the loss. The removal of a range takes logarithmic time, while each `ZADD` writes a random page of the member index. So the first transaction admitted sets that the second could not restore.
The second also has about 50 bytes more for each job than the first one's reply, and both have 4 MiB.

**Fix,** under cluster version 2. A transaction that only reads and removes the members of one score, all of which have the fields `jid`, `class` and `args`, first runs both of Sidekiq's transactions without effect.
It is refused unless the second fits a request and seven eighths of the work limit. The error names `ZREM`. A priority queue with other members keeps working at any size.

The first attempt charged the pages of the removal as buffered. It admitted 13,007 jobs beside 300 others, which the real second transaction then refused. They are now charged as stored.
The first version looked only for `jid`. A model that reviewed it found that it refused, at each attempt, a program that drains 20,000 chat messages with a field of that name.

| Other jobs in the set | Jobs admitted, of 95 bytes | Of 195 | Of 495 |
| --- | --- | --- | --- |
| 0 | 22,675 | 10,781 | 7,500 |
| 300 | 8,788 | 6,210 | 4,804 |
| 20,000 | 6,562 | 4,452 | 3,691 |

A bisection found these to within 60. At each, the second transaction passed before, during and after the sweep of the removed range.

**Cost.** That removal reads its range twice, and does the work of the second transaction. The margin refuses some removals whose jobs would just have fitted.
As with Redis, Sidekiq still loses those jobs if its second transaction fails for another reason, such as an outage.

**Tests.** `TestSidekiqLosesNoJobWhenItMovesOne`, `TestRemovalOfOtherMembersWithTheFieldJidIsNotRefused` and `TestRemovalOfOneScoreIsRefusedOnlyForSidekiqAfterTheFinalization`.

## No limit admits every backlog

BullMQ's and asynq's scripts still fail above the sizes in the manual. Nothing is lost, since the script is undone. `TestGroupBeyondTheStepLimitIsMoved` is expected to fail.

1. Each script makes at least one call for each job of a backlog that has no bound. So its work exceeds any fixed limit for some backlog.
2. A script is atomic, so no part of it may commit by itself. A shorter reply to its `ZRANGE` or `SMEMBERS` would be a wrong answer, and asynq would delete the tasks that it had not seen.
3. Without a limit, every later command on the queue's slot waits for that work at every replica, beyond its deadline of 4 s. The replay after a restart repeats it.

So the server can only choose the size at which the script is refused. Redis runs it by blocking all its clients.
