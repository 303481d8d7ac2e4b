# Deleted values keep their disk space

**Found** by a model that tested the storage.

**Symptom.** A node kept gigabytes of tables after all of its 2,400 values of 1 MiB were deleted.

**Cause.** A compaction was due by the depth or the size of level 0, and tombstones add little to either. Pebble also picks none below four sublevels.

**Fix.** Tombstones count as debt, which reaches 1 at half as many as the other entries. The store then requests a manual compaction.

**Failed attempt.** With Pebble's estimate of deleted bytes as the trigger, 2,230 of 2,407 MiB remained after 60 s. It ignores the rows in level 0, and the debt, and so the rate, stayed low.

**Not covered** at first were long values that are [overwritten by short ones](overwritten-values-keep-disk-space.md), or deleted among many more short rows.

**Cost.** A store above 128 MiB whose rows are mostly short-lived is compacted earlier. The first version [rewrote a store at each flush](tombstones-rewrite-the-store.md).

**Test.** `store.TestDeletedLongValuesReleaseTheirDiskSpace`.
