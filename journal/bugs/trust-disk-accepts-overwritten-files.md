# `trust-disk` accepted files that were overwritten in place

Row L9, script `trust_disk_accepts_overwritten_files`. **Found by** a model that tested the documented limits.

**Symptom.** `cp -a copy/. directory/` rolled a node back. `trust-disk` accepted it, and an acknowledged write was lost.

**Cause.** The [identity of a segment](../design/refusing-copies.md) is its inode, birth time and volume, which a write into the existing file keeps.

**Fix.** The log compares the times of its files with each other at a start, so nothing has to be recorded at a commit.

| Copy | Evidence |
| --- | --- |
| Preserves modification times, as `cp -a` and `rsync -a --inplace` do | A segment's change time differs from its modification time. A write sets both to one value |
| Does not, as `cp -r` | The empty file `SENTINEL`, which the log never opens again, has a modification time other than its birth time |

When the mark ends, or `IDENTITY` is missing, the log touches its segments and replaces the sentinel. No format changes, and 05be01f4 ignores the sentinel.

The row also proposed to refuse a log without an identity. That was not built: deleting `IDENTITY` is the documented statement that a copy is current, and the logs of three releases have none.

**Cost.** `chown`, `chmod`, a hard link or a new security label on a segment also changes its change time. The log then counts as a copy until it has caught up, which affects only `trust-disk`.

**Not covered.** A rollback of the volume, and a copy without modification times that leaves the sentinel alone.

**Test.** `wal.TestOverwrittenFilesMakeACopy`.
