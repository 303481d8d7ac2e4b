# A missing file of the token index discards an intact store

**Found** by a model that tested the [index's files](token-index-exceeds-cache.md), before their release.

**Symptom.** After an `index-N` file was deleted or truncated, its node renamed the store to `*.damaged`. When that happened at all three sites, the partition answered `-NOQUORUM` in one of two runs.

**Cause.** The store takes a missing or short file for damage to its data. Only a checksum mismatch in the index was exempt.

**Fix.** No failed read of an index file wraps its cause. The node exits, and `Open` builds the index anew.

**Cost.** A restart of the node instead of a transfer of the partition.

**Test.** `tokentable.TestFailedReadOfIndexFileIsNoDamage`.
