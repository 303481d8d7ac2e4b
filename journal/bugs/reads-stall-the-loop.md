# Seat maps, `SCAN` and `DBSIZE` stall a partition

**Found** by three models: one that reviewed concurrency and memory, one that tested the storage, and one that tried faults from public bug reports.

**Symptom.** With no fault, other clients' writes took up to 3.2 s and got `-UNKNOWN` or `-NOQUORUM`.

| Trigger | Cause | Fix |
| --- | --- | --- |
| A pipeline of 200 seat maps, each followed by a `GET` | To keep the connection's order, the `GET` started all queued maps at once, on the loop | The later command queues behind them. Stale reads on the loop have a time slice |
| `SCAN` over values of 1 MB | A page counted key bytes, but the store reads each value | A page ends after about 8 MiB of rows |
| 4,000 pipelined `SCAN`s with a pattern of 4 kB | Admission charged 1 to 4 units for a page, and all that a barrier released ran in one step | A page costs 128 units or more, and pages have a time slice |
| `DBSIZE` while a partition has rows of slots that it does not count | It scanned those rows on the loop without a bound | Beyond 1,024 rows it scans a snapshot on another goroutine |

The original trigger of the last row, a cluster client's `DBSIZE` at shard addresses, is now refused; slot moves still reach it.

After the third fix, 4% of the other clients' writes still got `-OVERLOADED`. The pipeline's unanswered commands were more than twice the throttle's credits, so no
session could overdraw. A session without a command in flight now passes while the sessions are fewer than the credits.

**Cost.** A `SCAN` of values of 1 MB returns 8 keys a page. A command behind its own connection's seat maps waits for them, and gets `-OVERLOADED` after 1 s.

**Tests.** `partition.TestQueuedStaleReadStartsBeforeLaterOperationOfItsSession` required the old order, in which the session's reads started without a free reader. It now requires that
nothing starts until one is free, and the exact order after that. The others are `machine.TestScanPageReadsFewLongValues`, `replica.TestReadsWithoutKeysAreDividedAmongSteps`,
`router.TestThrottlePassesLightSessionBehindEarlierPipeline` and `partition.TestLongKeyCountRunsOffTheLoop`. In the first script the slowest write fell from 3.15 s to 0.05 s.
