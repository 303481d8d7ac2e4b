# A salvage lost acknowledged writes, and split transactions

Row L4. **Found by** models that tested the backups and the documented limits. In each case the salvage exited 0.

| Script | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| `salvage_reads_replica_with_suspended_writes` | 100 writes of an intact partition were absent | Survivors were ranked by their checkpoint, which passes suspended proposals | They are ranked by the position before their first suspended proposal |
| `salvage_time_ignores_suspended_writes` | The printed time followed writes that were absent | The time also passed suspended proposals | It is no later than the proposal of any suspended write. That is read from the rows, so it holds for the stores of 05be01f4 too |
| `salvage_with_local_reads_loses_transactions` | A lone site lost the transactions of its last seconds | Rule L7 keeps a replica without a clock from sending inputs | A salvage lets it send those through its frontier, and waits while suspended proposals resolve |
| `salvage_fill_from_ignores_changes` | Filled slots were those of the snapshot | The merged files were closed before they were read | The backup is opened as by a restore |
| `salvage_splits_transactions` | Half of each of 50 transfers | The survivors were never compared | They are, by rule X23. A split is refused with its keys, unless `--split-transactions` is given |

## The same mistakes elsewhere

- Without a majority the stable position stands still, so no checkpoint follows the late result of a suspended proposal. A site whose nodes were started over a second apart thus lost its last transactions even without local reads.
  A salvage now reads the last checkpoint together with those results from the journal. A first version looked for them at their own positions, and the script showed that the journal has them just above the checkpoint.
- Each of the 64 segments read a new snapshot, so a running client's transaction could be split even within one partition. The snapshots are now pinned. If a survivor restarts, the salvage starts again.
- An outdated survivor can still own slots that the salvage takes from their next owner, and the backup of `--fill-from` can be later than a survivor. Both count as possible splits.

## Options

| Option | Why not |
| --- | --- |
| The check of a cut, with one position for each partition | It refuses the ordinary case: a partition with a piece that waits for the lost one, and later transactions with a third. The check therefore lists suspended pieces |
| Compare the time of the `--fill-from` backup with the survivors' | Built first. It refused a cluster without any transaction, and the empty backup that the manual suggests. The manifest now has the positions that its transactions require; an earlier release's has none, and is not compared |
| Undo or redo the split transactions | The other side's input is lost, and later writes may depend on the result |
| Let any replica without a clock send inputs | A replica that restarts in a running cluster could reveal a write before it is visible to local reads |
| Use the wall clock for rule L7 there | No peer has checked it |

## Cost and limits

Ordinary reads and writes are not affected. A salvage with suspended proposals or splits takes 1.5 s longer, or up to a minute while they keep changing.
The check is conservative: it also lists a transaction that only read the other side, and any transaction with a partition that `--fill-from` supplies. It names only the keys of the side that has the transaction, and only while its input is stored.
All chosen survivors must run this release.

The writes behind a piece whose partner's input is lost stay lost, also in an intact partition: a replica stores only its own input. The printed time now precedes them.
`nodesim.TestSalvageHasLastAcknowledgedWriteOfIntactPartition` is expected to fail: the salvage has none of 20 transactions, nor the plain `INCR` that follows them.

The first two scripts also split a transaction, and require the status 0. They pass with `--split-transactions`.

**Tests.** `nodesim.TestSalvageRefusesSplitTransactionsAndNamesTheirKeys`, `TestSalvageTimePrecedesSuspendedWrites` and `TestSalvageHasTransactionsThatResolveAfterTheLastCheckpoint`;
`dataserver.TestSurvivorIsRankedBeforeItsFirstSuspendedProposal`; `replica.TestRuleX23FindsExactlyTheTransactionsThatAPartnerLacks`; `backup.TestSalvageFillsInTheLastStateOfAFollowingBackup`, `TestSalvageReadsNoWriteThatFollowsItsPlan` and `TestSalvageReportsSourcesThatAreLaterThanASurvivor`.
