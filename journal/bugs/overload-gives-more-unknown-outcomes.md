# A severe overload of the processors gave `-UNKNOWN` more often

A suspected regression, **found** by a model that ran the reproductions of fixed bugs.

**Symptom.** Seven nodes share two cores, and each gets 32,000 pipelined `SET`s a second for 20 s. Only `-OVERLOADED` is promised.
At 6a67d0c6 all 8 runs kept that. Builds from f3b454ee to 19093638 broke it in 7 of 15 runs, with 189 to 65,599 `-UNKNOWN` and up to 81,745 `-NOQUORUM` among 1.3 to 4.5 million replies.

## Causes and fixes

[Rule 22](unknown-write-follows-earlier-epoch.md) was suspected, and is unchanged. Six failing runs were traced, with the load generator on the nodes' two cores. Every unknown outcome was of the onset, before the replica had finished the first epoch.
The rule held all writes in 2 of 6,678 samples, taken each 100 ms after the first change of epoch. With the generator there, 6a67d0c6 failed 2 of 4 runs too.

1. **Late flushes lowered the rate of proposals.** Since f02ad373 a flush proposed a quarter of the send budget, which is 40 to 200 ms of the recent traffic. If flushes are over 10 to 50 ms apart, each thus lowers the next one's budget, down to 4 KiB.
   Up to 8,400 admitted writes waited for that, and left at 25 a flush. The fraction now grows with the wait for the flush, and is the whole budget at 20 ms.
   A loaded node batches for up to 12.5 ms, so this may also explain a higher p99 at 0.6 of the booking load. That was not measured.
2. **Only admission checked the replica's lag.** A write that waited afterwards, or was retried, was proposed with 200 ms left behind a lag of 2 s. It now waits until twice the lag of a busy processor fits before its deadline, and is otherwise refused.
3. **The router timed out writes that its replica had refused.** Its tick ignored the queue of local replies. In one run admission refused 18,900 writes at once, and 18,120 got `-UNKNOWN` 2 s later.
   Other runs showed that queue 0.8 s behind. A tick that may time out a local request now delivers the queue first. This cause had the largest counts, and is older than 6a67d0c6.

A committed write also [waits until its client's deadline](carts-get-noquorum-with-a-majority.md#the-third-set-of-fixes) now. With all four changes the script passed 6 of 6 runs on four cores, against 3 of 4 before.
With the generator on the nodes' cores it had failed 6 of 6; with fixes 1 and 2 it failed 1 of 8, with 254 `-UNKNOWN`. The machine was shared, and its load varied.

**Cost.** The reply fiber takes its queue under the router's lock. After a pause, a retry can wait until its replica has caught up.

**Tests.** `replica.TestLateFlushProposesTheWholeSendBudget`, `replica.TestWriteStartsOnlyOnceTheProcessorBacklogLeavesTime` and `router.TestQueuedRefusalIsNotReplacedByUnknownAtTheDeadline`.

## What remains

The writes that all sites propose before any delay shows can still take a starved replica over 2.5 s. `TestSuddenOverloadOfSlowProcessorsAdmitsNoWriteThatTimesOut` is expected to fail.
