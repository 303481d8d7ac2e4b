# Tombstones make each flush rewrite the store

**Found** by a model that tested [the compaction of deleted values](deleted-values-keep-disk-space.md), which caused it. No release has it.

**Symptom.** Beside 800 values of 256 KiB, 300 expiring holds a second made a node write 1,019 MiB of tables in 50 s. 387382e wrote 15 MiB.
In a test of the store alone, each flush after a mass deletion also rewrote all 160 MiB while a snapshot was open.

**Cause.** The debt counted entries, so the tombstone of a short row counted as if it hid a long one. So did a tombstone whose row a snapshot retained.

**Fix.** Once the count is due, the store reads the last row of up to 16 tables, selected by size, and compacts only if a third of them are deleted.
Tombstones that are newer than an open snapshot do not count. The same load now writes 18 MiB, and 1,500 deleted values of 1 MiB still release all of their tables.

**Cost.** Those reads, at each check while the count is due. A sample that misses the deleted rows leaves them until later writes deepen level 0.

**Tests.** `store.TestTombstonesOfShortLivedRowsDoNotRewriteLongValues` and `store.TestRowsThatASnapshotRetainsAreNotRewritten`.
