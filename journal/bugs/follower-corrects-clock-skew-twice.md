# One wrong clock at the followed site shifted a partition's times

**Found by** a model that tested the restore to a time. It is open, and 8ff99cab has it too.

**Symptom.** Three sites had two nodes each, and one site was 240 ms from the others. `backup --follow` used a node there, whose wall clock alone was wrong by 400 ms. Seven of seven runs showed the bug, under cluster version 2.

| That clock | `restore --until` |
| --- | --- |
| Behind | Lacked writes that were answered up to 90 ms before the time |
| Ahead | Had writes that were sent up to 150 ms after it |

The error is at most the one-way delay to the site's nearest majority, so the manual's margin of a second covers the time.
No margin repairs the order: at nearly every time, the restore had a client's later write without an earlier, answered one in another partition.
Runs passed with one partition, with right clocks, with a clock 60 s behind, and when they followed another site.

**Cause.** The correction is applied twice. `readHistoryClock` adds `lags.Median`, so a batch's times already follow the partition's median site.
But `readUnixTime` returns one node's wall clock, moved into its interval. `updateLeads` takes that node's error for the partition's lead, and `convertBatch` shifts right times by it.

**No fix was attempted**, since no time was left to test one. The first to try: `readUnixTime` adds `lags.Median` too, so that the follower compares the clocks that date the batches.
That sum also has the node's lag from asymmetric delays, so it needs a test with those and two partitions.

**Test.** `nodesim.TestRestoreDatesWriteAlthoughFollowedNodeHasClockSkew` is an expected failure, for the clock that is ahead. Its check passes with a right clock.

**Later.** From cluster version 3 on, [barriers](../design/restore-barriers.md) close the open cases, and their tests pass.
