# A salvage ignores an intact store whose log is damaged

**Found by** a model that tested the operator's tools. The second release has it too. It is **open**.

**Symptom.** Two of three disks are lost, and one bit of the survivor's log is wrong. `backup --salvage` exits 1 with "no reachable replica has data", although the survivor's store has every key.

**Cause.** The node quarantines the log, so the replica knows no epoch. Only the epochs record the partition's slots and its restore phase, and a salvage needs both to tell which slots the store holds whole.

**No fix was built.** These were considered:

- Taking every slot that has rows, or the slots of a new cluster. The rows do not record the restore phase, so an unfinished restore would be salvaged as complete data. A refusal would become a wrong answer.
- Reading the intact part of the quarantined log. The damage may hide a later change of slots or of the phase, with the same result.
- Keeping the ownership with each checkpoint of the store. That removes the cause, but changes a durable format and the snapshot stream, and does not help a store that was written earlier.

The node keeps the store and the quarantined log, and `--fill-from` takes the slots from an earlier backup.

**Test.** `nodesim.TestSalvageReadsIntactStoreWithDamagedLog` is the expected failure.
