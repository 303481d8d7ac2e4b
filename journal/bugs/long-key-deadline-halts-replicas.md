# A deadline on a key of about 4 KiB halts the replicas

Row C1, script `long_key_deadline_halts_replicas`. Found by a model that tested the storage.

**Symptom.** `SET`, `EXPIREAT` with the same deadline, and a later `DEL` of keys of 4,080 to 4,096 bytes made the digests differ. In some runs all replicas halted.

**Cause.** A batch keeps only the last *large* change of a key, so it erased the deletion of an index row that was then set again. The remaining write was marked as an insertion,
although the store had the row. A flush dropped its later tombstone as hiding nothing, and the old row returned. Replicas flush at different times.

**Fix.** A large change is never an insertion. That is local, and needs no cluster version. Such a row's tombstone now lasts until a merge.

**Stores that have stale rows.** A replica may not delete them by itself: all replicas can have the same ones, and the first to be upgraded would then differ from the others and halt.
So under cluster version 2 the sweeping replica passes once over its expiry index after each opening, 4,096 rows for each sweep, and proposes `OpcodeRemoveStaleRow` for each.
Execution checks the record again. Without this, a stale row would be swept forever, and would keep every later tombstone.
Replicas that already differ still halt, and the runbook's choice of a history loses nothing, since only the index differs.

**Tests.** `TestDeletedIndexRowStaysDeletedAfterAFlush` and `TestSweepRemovesOnlyStaleIndexRowsAndOnlyAfterTheFinalization`.
The first draft passed without the fix, because the package's hooked store has no index prefix.
