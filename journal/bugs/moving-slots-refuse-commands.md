# Slot moves refused commands and delayed refunds

**Found by** models that tested `reconfigure` and checked clients' histories. The third case was found by reading, and then reproduced.

| Symptom | Cause | Fix |
| --- | --- | --- |
| From 10 to 11 partitions, `DBSIZE` got `-NOQUORUM` and a refund was 5 to 9 s late | Each source needed its own switch at the destination, and their requests replaced each other. Imported slots are not swept or counted before it | A request carries every pending adoption. The slowest refund then took 0.6 and 0.8 s, with no error |
| Commands failed when the coordinator died after a fence | Its successor deleted the destination's rows, and copied the whole batch while it was fenced | It sends digests of 4,096 buckets, and only those that differ are replaced |
| A command on a slot of 3 million keys got `-NOQUORUM` | The fenced pass compared two whole snapshots: 4.5 s | A snapshot tracks the keys of the records that change after it, and the pass reads only those: 12 ms, and no error |

The last row is one run of each binary, on three sites with round trips of 10 ms. The second symptom depends on timing, and did not show here before the fix either.

The fenced pass also read all of a slot's tokens, since a point scan of the token table merges all its runs. So a snapshot tracks written tokens with their values, exactly until its successor.
A token that the source discards meanwhile stays at the destination until that partition's bound passes it, as the expired ones of the first pass do.

**Cost.** During a move the store's writer looks up the slot of each written key, and keeps the changed keys and tokens of the moving batch, up to 64 MiB. Beyond that, the pass reads every row.

**Open.** A coordinator that takes over during the pause has no tracked snapshot, so it reads every row of the batch. That takes too long only for a slot with about a million rows. Three designs were worked out, and none was built:

- Every replica tracks the batch. The successor then also needs proof that the destination holds a whole copy that is no older than its tracking, since a deposed coordinator can have begun to empty it. The marker has no such field.
- The successor continues the same attempt. The old coordinator may still send other rows under the same step numbers, and a repeated step is acknowledged without effect.
- The source takes the slots back under a further version, and copies them unfenced. Rules 10 to 12, backups and waiting requests all rely on a fence being final.

The first is the most promising. It changes how a step executes, and a mistake in it loses rows, whereas the bug only refuses commands.

**Tests.** `partition.TestPendingAdoptionsShareOneSwitch`, `handover.TestRule12SecondAttemptReplacesOnlyDifferingBuckets`, `TestFencedPassReadsNoUnchangedTokens`,
`machine.TestTrackedSnapshotListsChangedRecords`, `TestTrackedSnapshotListsChangedTokens` and `nodesim.TestTokensWrittenDuringSlotMoveAreKept`.
`handover.TestFencedPassReadsNoUnchangedRows` is the expected failure.
