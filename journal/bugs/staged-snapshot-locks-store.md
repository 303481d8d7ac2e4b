# A staged snapshot keeps a removed replica's store locked

**Found** by a model that read the code.

**Symptom.** If a replica is removed just as its transfer ends, its store is never deleted, and the partition cannot return to that node until a restart.

**Cause.** The transfer queued the snapshot for the partition's loop, which had ended, so nothing discarded it.

**Fix.** The transfer's goroutine waits for the installation or the end of the loop, and then discards it. That also takes the deletion of an unneeded snapshot off the loop.

**Test.** `partition.TestSnapshotStagedAfterTheLoopEndedUnlocksTheStore`.
