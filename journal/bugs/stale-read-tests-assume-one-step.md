# Two tests of queued stale reads assume a single step

**Found** by a model that repeated the quick tests on oversubscribed cores. `partition.TestQueuedStaleReadStartsBeforeLaterOperationOfItsSession` failed in one of 40 runs, with half of its operations started.

**Cause.** A step starts queued stale reads for only 5 ms of real time, and leaves the rest to the next. The test ran one step, so a preemption failed it.
`TestLargeStaleReadKeepsSessionOrderAsLinearizableRead` had the same mistake. With `staleReadSlice` set to 0, both failed in every run.

**Fix.** They run one step for each queued operation, and require the same order as before. Both pass with that slice too.
