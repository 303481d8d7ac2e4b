# Overwritten long values keep their disk space

**Found** by a model that [compared the manual with the code](bounds-that-the-code-exceeds.md).

**Symptom.** 160 short rows kept the 160 MiB of their old values until later writes deepened level 0. So did long values that were deleted among many more short rows.

**Cause.** Only the [count of tombstones](deleted-values-keep-disk-space.md) made garbage due.

**Fix.** The [sample](tombstones-rewrite-the-store.md) is taken whatever that count. It compares each row with its older versions, whose sizes an iterator's statistics show.
A compaction is due when a third of the rows have lost over half of their bytes. The end of a snapshot that deferred it now starts it.

A compaction under a snapshot keeps both versions in one table of the last level, where no iterator shows the older one and Pebble's manual compaction does not reach it.
The sample finds such a table by its properties. The store then ingests the deletion of a range key over it, which affects no row, and so has it rewritten.

A reviewer suspected that two such ranges could overlap, which fails an ingestion. That needs a table that ends at the first key of the next, and so a range key in the last level.
Pebble drops such a deletion there even under a snapshot, because no older range key lies below it (`RangeKeySpanCompactor.Compact`). Repeated rewrites under one snapshot, with changing table bounds and a span for each table, left no such table and no error.

**Failed attempt.** The first version judged snapshots by the tables that it had listed before the sample. A flush in between started a useless compaction in 3 of 10 runs of its test.

**Cost.** Up to 16 lookups after a flush of a store above 128 MiB. Under a load of 1 MiB values they took 14% of a node's CPU, so the next sample now waits 50 times the duration of the last, up to 2 s.
A lookup briefly holds a block of each version of its row, [as a scan does](scan-of-long-values-exceeds-memory.md).

**Tests.** `store.TestOverwrittenLongValuesReleaseTheirDiskSpace`, which now waits for the space and not only for a compaction, and the four after it.
