# Slot moves refused commands and delayed refunds

**Found by** models that tested `reconfigure` and checked clients' histories. The third case was found by reading, and then reproduced.

| Symptom | Cause | Fix |
| --- | --- | --- |
| From 10 to 11 partitions, `DBSIZE` got `-NOQUORUM` and a refund was 5 to 9 s late | Each source needed its own switch at the destination, and their requests replaced each other. Imported slots are not swept or counted before it | A request carries every pending adoption. The slowest refund then took 0.6 and 0.8 s, with no error |
| Commands failed when the coordinator died after a fence | Its successor deleted the destination's rows, and copied the whole batch while it was fenced | It sends digests of 4,096 buckets, and only those that differ are replaced |
| A command on a slot of 3 million keys got `-NOQUORUM` | The fenced pass compared two whole snapshots: 4.5 s | A snapshot tracks the keys of the records that change after it, and the pass reads only those: 12 ms, and no error |

The last row is one run of each binary, on three sites with round trips of 10 ms. The second symptom depends on timing, and did not show here before the fix either.

**Cost.** During a move the store's writer looks up the slot of each written key, and keeps the changed keys of the moving batch, up to 64 MiB.

**Open.** The fenced pass still reads all of a slot's tokens, since a point scan of the token table merges all its runs. A new coordinator has no tracked snapshot,
so it reads every row of the batch. Either takes too long only for a slot with about a million such rows. Point reads from a snapshot of the token table, and tracking at every
replica, might close them. Neither was tried.

**Tests.** `partition.TestPendingAdoptionsShareOneSwitch`, `handover.TestRule12SecondAttemptReplacesOnlyDifferingBuckets` and `machine.TestTrackedSnapshotListsChangedRecords`.
`handover.TestFencedPassReadsNoUnchangedRows` is the expected failure.
