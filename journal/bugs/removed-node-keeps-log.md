# A removed node kept keys and values in its log

Row S3: `removed_node_keeps_values`. A model that followed the runbooks found it.

`reconfigure` said that the removed node held no data, but its `wal/` still had the values that had been written before.

## Cause

Dropping a partition only appended a record. The active segment and the recycled ones keep their bytes until they are overwritten, and a node without a replica writes nothing.

## Fix

Once no partition has a store or a record in the directory, `Log.Erase` replaces all segments with a new one, and the quarantined logs are deleted. The node repeats that at its start, so a crash only delays it.
The writer waits while the manifest changes: a record in the new segment would otherwise follow an incomplete one, which recovery takes for damage.

It changes no format, and costs nothing on a node with a replica. The files are deleted, and their blocks on the device are not overwritten.

Tests: `TestEraseDeletesActiveAndRecycledSegments`, `TestEraseKeepsUnreleasedRecord`, `TestEraseSurvivesAppendAndPowerLossAtEveryStep`, `TestLogIsErasedWithTheLastStore`.
