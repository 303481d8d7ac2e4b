# A restored runtime directory hid an old disk

**Found** by a model that tested restores on real processes.

**Symptom.** Of three sites, 0 and 1 acknowledged a write. Node 0's data directory and its `RUNTIME_DIRECTORY`, both on one disk, were restored from an earlier copy.
Nodes 0 and 2 then served, and `GET` returned the value from before the write.

**Cause.** The kernel's boot ID voids a proof after a reboot, so the location of the file seemed not to matter. That was wrong: without a reboot, an old proof matches the old log.

## Options

| Option | Result |
| --- | --- |
| Refuse to start with such a directory | Safe. It stops every deployment that has one, and macOS, which has no `tmpfs` by default |
| Ignore the proofs in it | Safe. Each process restart becomes a reboot, so a restarted bare majority needs an operator, also under `onetrip local` |
| Add the file's inode and birth time to its stamp | Misses a rollback of the volume, and a copy over the existing file |
| Keep the files in `/dev/shm` instead | Chosen. A restart stays a restart, and the restored log is behind its proof |

The names in `/dev/shm` start with a hash of the runtime directory's path, so nodes stay as separate as before. The directory's inode and birth time are part of the stamp, so deleting it still simulates a reboot.
Safety does not depend on that: the file in memory is always the latest.

A first design stored a random ID in the runtime directory, and named the file in memory by it. It was dropped before it was built: after a deletion and a later restore of the directory, the old ID would find the old file again.

Without any file system in memory the proofs stay in the process. POSIX shared memory would outlive it on macOS, but no Mac was available to test that.

**Cost.** Three pages for each node with one partition stay in `/dev/shm` after its directory is deleted, as they already did without `RUNTIME_DIRECTORY`. Test clusters delete theirs.

**Not covered.** Someone who copies files out of the `tmpfs` and back restores a snapshot of memory, which the assumptions exclude.

**Tests.** `diskproof.TestRestoredRuntimeDirectoryRestoresNoProof`. On real processes, none of five reads returns the old value, and all three nodes return the new one once node 1 is back.
