# A salvage ignores an intact store whose log is damaged

**Found by** a model that tested the operator's tools. The second release has it too. It is fixed, except for [what remains](#what-remains).

**Symptom.** Two of three disks are lost, and one bit of the survivor's log is wrong. `backup --salvage` exits 1 with "no reachable replica has data", although the survivor's store has every key.

**Cause.** The node quarantines the log, so the replica knows no epoch. Only the epochs record the partition's slots and its restore phase, and a salvage needs both to tell which slots the store holds whole.

**Fix.** Before the quarantine, the node reads every intact group of the log, and writes the epochs in them to each store's file `logged-epochs`.
A salvage of a replica that knows no epoch uses the entry for exactly the epoch of the store's checkpoint. An epoch's slots and phase never change, so hidden later epochs cannot make that entry wrong.
Such a replica also counts as not checked for a [restore of the first release](salvage-misses-unfinished-restore.md), since only the log may have had the raised phase. The limit of that check applies: it needs a survivor that reports slot 0.

**Cost.** A damaged log is read twice. A failure to write the file is only logged, and after a crash the next start repeats the write.
The salvage replays no record, so it lacks the writes since the store's last flush, as its printed time shows.

**Attempts.**

- Taking every slot that has rows, or the log's last intact epoch, was rejected. Either could salvage an unfinished restore as complete data.
- Using only the records before the damage passed in simulation, but failed on real processes under load. Few of a log's records list the epochs.

**Tests.** `nodesim.TestSalvageReadsIntactStoreWithDamagedLog`, `TestSalvageOmitsRestoringStoreWithDamagedLog` and `transfer.TestSalvageTakesNoSlotOfLegacyRestoreWithDamagedLog`.

## What remains

A salvage still ignores the store if no intact group has a whole record of its epoch, as after the loss of the log's files. It also does if the log was quarantined by an earlier release, after a read error, or for a gap among intact records.
`--fill-from` then takes the slots from an earlier backup. Keeping the ownership with each checkpoint would remove the cause, but changes the store's format and the snapshot stream.

`nodesim.TestSalvageReadsStoreWithoutIntactRecordOfItsEpoch` is the expected failure.

**Later.** [Checkpoints that describe themselves](../design/checkpoint-summary.md) closed the open cases, and replaced the file `logged-epochs`.
