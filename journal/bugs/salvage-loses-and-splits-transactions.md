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

Apart from rule X25 below, ordinary reads and writes are not affected. A salvage of several partitions takes 1.5 s longer, or up to a minute while suspended proposals or splits keep changing.
The check is conservative: it also lists a transaction that only read the other side, and any transaction with a partition that `--fill-from` supplies. It names only the keys of the side that has the transaction, and only while its input is stored.
All chosen survivors must run this release.

The first two scripts also split a transaction, and require the status 0. They pass with `--split-transactions`.

## The last writes of an intact partition

A replica stored only its own input. If all replicas of a partition crashed before their next store flush, and a partner lost its disks, the replay suspended up to 8 s of acknowledged pieces, and every write behind them.

**Fix,** rule X25. From cluster version 2 on, the next log record has the other inputs of each finished piece, or the fact that it is void. A replay passes them to its pieces.
The first version logged only the pieces that took effect. `TestBackupsUnderMixedLoadKeepTheirPromises` then showed writes behind a void one.

**Cost.** Each piece's other inputs are written to the log once, and stay in memory until the store flush. They count towards the 40 MiB that cause one. A record has one more byte.

At first no reply waited for that record, so a crash of every replica within about 25 ms and a sync of a reply still lost the piece and the writes behind it.
Those writes are in the survivors' logs, but their results depend on an input that no disk has. Two runs with different acknowledged values can leave equal disks, so no salvage can compute them.

**Second fix.** The reply to a piece, and to a write that follows it through a chain of shared keys, waits until the input is synced. The replica starts that sync at its next possible flush.
A slot-wide or global proposal counts as sharing every key. Execution does not wait, so a hot key keeps its capacity; executing a piece only after the sync would lower that to a few hundred carts a second.

**Cost.** Those replies wait for up to one `status_interval` or batching interval, the sync in flight and one more. While an input is unsynced, each executed proposal costs a map lookup for each key.
Other replies do not wait. `TestSalvageHasWriteThatIsAcknowledgedWithATransactionJustBeforeACrash` and `replica.TestRuleX25OnlyProposalsBehindAnUnsyncedPieceRequireItsInput` cover it.

**Limits.** Cluster version 1 has no inputs in its log, so its window stays 8 s; `TestSalvageHasWriteBehindATransactionUnderClusterVersion1` is expected to fail. If one of two intact partitions lacks a transaction, the salvage reports a split.

If a node's disk hangs, the committed writes that wait for its sync get `-UNKNOWN` at their deadline. With 24 connections that were 2 to 6 writes in each of 7 hangs, and none in 3 hangs before this fix.
A reply after a timeout would let a salvage lack an acknowledged write again. A peer's sync would suffice, but no message reports the inputs that a peer has synced, and none was added.
`TestHungDiskGivesNoUnknownToWriteBehindACart` is expected to fail, with 7 such writes in each of eight seeds. Its control, `TestHungDiskGivesNoUnknownToWriteBesideACart`, writes other keys and has none.

## A transaction that the lost partition acknowledged

**Found by** a model that tested the second fix. The router answered a transaction with its first piece's result. If that is the piece of the partition that is then lost, the intact one may not have synced its input.
A power loss then drops the whole transaction, although it was acknowledged. The printed time precedes it, and the replies of later writes on its keys did wait.

On real processes, with log writes of 90 ms at the intact partition only, 5 of 7 salvages lacked 8 to 23 transactions. None did with 10 or 40 ms, or with equally slow partitions.

**Fix.** The router keeps the first result of a write, and sends it once every piece has a reply. The outcome still unblocks the connection's later commands at once.
If another piece is lost, or reaches its deadline, the client gets that result, and not `-UNKNOWN`. In the simulator, 8 of 8 seeds lacked the transaction before, and none after.

**Cost.** A transaction across partitions waits for its slowest partition at the client's site, instead of its fastest. If that node is paused, the transactions in flight wait until the router gives up its link.
Each has one more copy of its reply. In the simulator, the mean of a cart over three partitions rose from 129.9 to 130.8 ms.

**What remains.** If the client's node outlives the intact partition's node at its site, it answers without that piece. The salvage lacks the transaction if all other replicas of that partition crash before their sync too.
No salvage can compute it, since its result depends on an input that no remaining disk has. So only `-UNKNOWN` for each transaction with a lost piece excludes that.
That was built and undone: one paused node then turned 7 of 100 committed transactions into `-UNKNOWN`, and `TestPausedPartnerNodeCausesNoNoquorumAtItsSite` failed.

**Tests.** `nodesim.TestSalvageHasTransactionThatTheLostPartitionAcknowledged` and `router.TestRuleX25ResultOfATransactionWaitsForItsLastPiece`. `TestSalvageHasTransactionThatIsAcknowledgedAfterItsIntactPartitionCrashed` is expected to fail.

## A piece that is not yet suspended

**Found by** a model that read the code. A piece without its input holds the stable position for about 1 s. A salvage that started in that second saw no suspended proposal, accepted its first snapshots,
and lacked the acknowledged writes of other keys above the piece. Its printed time preceded them.

**Fix.** With several partitions, a salvage never accepts its first snapshots, and takes the next after 1.5 s. The test is `nodesim.TestSalvageHasWriteAboveAPieceThatIsNotYetSuspended`.

## Slots that moved after the backup of --fill-from

**Found by** a model that tested the operator's tools. After a cluster had grown from one partition to two, the second was lost. The salvage exited 0 with half of each transfer from before the growth.
A transaction within one partition leaves no input row, so nothing recorded it. A salvage now reports a possible split if any slot has moved since that backup, or at all if the backup has no cut.
That is conservative: a move between two survivors counts too. The test is `backup.TestSalvageReportsSlotsThatHaveMovedSinceTheFillingBackup`.

## A backup of an earlier cluster

**Found by** a model that reviewed the last fix. A cluster was restored from a salvage, and lost a partition before its own first backup. With `--fill-from` the earlier cluster's backup, the salvage exited 0 with half of each of 20 transfers.
A restore copies no input row. The same happened for the new cluster's own transfers if both clusters had grown from one partition to two, since their slot tables were then equal.

**Fix.** A manifest names its cluster's bootstrap ID. A salvage that takes slots from survivors reports a possible split if its filling backup has keys and another ID, or none.
That is conservative for a backup of release 05be01f4, and for the one from which the cluster was restored. The test is `backup.TestSalvageReportsAFillingBackupOfAnotherCluster`.

**Tests.** `nodesim.TestSalvageHasLastAcknowledgedWriteOfIntactPartition`, `replica.TestRuleX25LogHasPartnerInputsUntilTheirResultsAreDurable`, `nodesim.TestSalvageRefusesSplitTransactionsAndNamesTheirKeys`, `TestSalvageTimePrecedesSuspendedWrites` and `TestSalvageHasTransactionsThatResolveAfterTheLastCheckpoint`;
`dataserver.TestSurvivorIsRankedBeforeItsFirstSuspendedProposal`; `replica.TestRuleX23FindsExactlyTheTransactionsThatAPartnerLacks`; `backup.TestSalvageFillsInTheLastStateOfAFollowingBackup`, `TestSalvageReadsNoWriteThatFollowsItsPlan` and `TestSalvageReportsSourcesThatAreLaterThanASurvivor`.
