# The restore phase of an earlier release is unknown until it is confirmed

**Problem.** The code that resumed the jobs of the first two releases, and served their nodes, was to go. But the first release recorded a restore only in a job row of slot 0.
Another partition cannot tell a half-restored store from a whole one, so deleting `restore_legacy.go` outright would serve a part of a backup as complete data.

| Option | Result |
| --- | --- |
| A node with such a store exits | Only the nodes with slot 0 could know, and the remedy needs running nodes |
| Keep the gate in each node | It needs two marker files, a wrapper around the router's replicas, a call between peers for nodes with empty disks, and a guess in the salvage, which was wrong without slot 0 |
| Start new clusters at phase 2, and read phase 0 as restoring | A partition that is added during `init --for-restore` could outrank the restoring ones, and every test that builds an `Ownership` changes |
| A replicated flag in `Ownership` | Built |

This release encodes phase 0 with an extra bit. Phase 0 without that bit decodes as `IsRestoreUnknown`, at every replica alike, and encodes to the same bytes. Such a partition delays clients, fences no slot, and is not ready.
A node reads the job once, and then clears the flag or raises the phase. Empty nodes, snapshots and checkpoints get the flag by replication, so they need no code.

**Cost.** The stored bytes do not tell the releases apart, so every cluster that was never restored needs the partition with slot 0 once after the upgrade, and one more epoch change.

**Deleted.** The resumption of version 1 restores with their row encoding, the sweep repair of version 1 imports, and the branches of backup, export and salvage for old nodes, which one comparison of the data API's version replaces.

**Tests.** The earlier tests imitated the first release by editing a current cluster, which cannot produce the old encoding. They now start from data directories that the first release wrote.
Three tests of the deleted mechanisms went with them: the resumption, the call between peers, and the marker files at a joining node.
