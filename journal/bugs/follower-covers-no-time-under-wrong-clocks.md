# A followed backup covers no time while one partition's clocks are far ahead

**Found by** a model that [reviewed other fixes](../reviews/suspended-step-offer-timeouts-and-late-resumption.md), on real processes.

**Symptom.** All nodes of partition 1 rebooted with clocks two hours ahead. A new `backup --follow` never printed `following`, warned only at the stop, and exited 0.
It covered only its snapshot, so it lacked 100 later writes of partition 0, whose clocks were right.
That showed in 3 of 3 runs, one without any transaction, and not with right clocks or after their repair and `accept-time`.

**Cause.** Each partition dates its changes by its own clocks. The coverage (`timelines.getCoverage` in `internal/backup/changelog`) runs from the latest start of any partition to the earliest end.
So it is empty until the time of partition 0 reaches the start of partition 1, two hours later. `follower.runUntilStopped` returns no error for an empty coverage.

A smaller difference gave a restore that [had a later write without an earlier one](cut-has-later-of-unrelated-writes.md). A restore without `--until` lacked that much of the changes of the partition that was ahead.

**Fix.** The command has its node read every partition's clock, before the first change and then each second. It dates all changes by the median partition, and its own clock decides between two medians.
A reading is an interval as wide as its call. A partition's lead changes only as far as a reading contradicts it, so equal clocks keep the lead 0 and their batches are stored unchanged.
A batch with a time in the future causes a comparison first, since a partition's effective time never decreases. A follower that ends without any coverage exits 1.

| Option | Why not |
| --- | --- |
| Start the coverage at the earliest start | A restore would silently lack two hours of partition 1, and each transaction with it |
| Take the differences from the positions of the cut | They are up to 1 s apart, and stay wrong after the clocks converge |
| Date everything by the node at `--address` | It may be in the wrong partition, and a failover changes it |

**Cost.** One admin request a second while a backup follows several partitions, with one call for each. No file format changes.

**Limits.** The call is new, so it needs cluster version 2. Under version 1 the follower still covers no time, and exits 1. So it does if no comparison succeeds before the first batch of the partition that is ahead.
If most partitions are wrong, all changes have their time.

**Tests.** `nodesim.TestFollowerCoversWriteWhileClocksOfAnotherPartitionAreAhead`, `TestFollowerThatCoversNoTimeFails` and `TestRestoreToATimeHasAPrefixOfUnrelatedWritesAlthoughClocksDiffer`; `backup.TestLeadsChangeOnlyAsFarAsAComparisonContradictsThem`.
