# A salvage takes an unfinished restore from a store whose log is damaged

**Found by** the author of 40468b8, by reading, and reproduced by a model that tested that commit. It is **open**.

**Symptom.** A restore of 358d835 was interrupted, and the cluster was upgraded and killed at once. Partition 0 lost every disk, and the log of partition 1's only survivor was damaged.
`backup --salvage --fill-from` called that replica complete, and exited 0 with under 19,000 of 30,000 keys, in 2 of 2 runs. With an intact log, or before 40468b8, it had every key.

**Cause.** The store's checkpoint is of an epoch before the restore phase was raised. Only the partition with slot 0 has that restore's record.

**No fix was tried.** 40468b8 stays, because [the bug that it fixes](salvage-ignores-store-without-log.md) needs fewer faults, and loses every write since the last backup. Here the backup still has the missing keys.

**Test.** `transfer.TestSalvageWithoutSlotZeroOmitsLegacyRestore`, expected to fail.

**Later.** [Checkpoints that describe themselves](../design/checkpoint-summary.md) closed the open cases, and replaced the search for the job among the survivors.
