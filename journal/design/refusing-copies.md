# `trust-disk` refuses a copy

**Problem.** `trust-disk` and `reconfigure --trust-disks` believed any statement. An operator runs them during an outage, which is also when someone restores a directory.
`faults.TestWronglyTrustedDiskHaltsPartitionAcrossRestarts` lost acknowledged writes that way, with a plain copy of the files. A copy of files, unlike one of a volume, leaves evidence.

## What is recorded

| Option | Gap |
| --- | --- |
| The identity of the directory, or of one marker file | `rsync` keeps both, and replaces only the segments that changed |
| The change time of the active segment | It changes with every write, so the record would need a sync for each |
| The identity of each segment, in `MANIFEST` | No further file to write. But it needs a new manifest version, and nothing short of a salvage undoes a wrong refusal |
| The same in `wal/IDENTITY` | Chosen. It costs two syncs when a segment is created or deleted, none when one is recycled, and nothing in a commit |

An identity is the inode, the birth time and the volume. The first two reveal a copy. The volume adds a snapshot of Btrfs or ZFS that is mounted in the original's place.
`st_dev` can change at a reboot, which is exactly when the check runs. So can `f_fsid` on XFS, whose source derives it from the device number. It is used only on ext4, Btrfs and ZFS, which derive it from an ID on the volume.
Only ext4 was tested. A file system without birth times records nothing, since its inode numbers may change at a mount.

A log without the file counts as an original. The alternative would refuse every disk directly after an upgrade. Deleting the file is therefore also the way to trust a complete copy, and no flag is needed.

## What uses it

Only the two statements. An intact identity does not verify a disk, since a rollback of the volume keeps it, so the [reboot quorums](../bugs/rebooted-majority-refuses-writes.md) stay.
A changed one does not retire the incarnation, since all sites could then never return to copies, and two moves to larger disks would count as two lost disks.

## When a copy stops being one

The mark is durable, or a restart would clear it. It cannot be permanent, or a directory that was once moved could never be trusted again. It ends when both hold:

- Each replica serves, and is verified for every epoch that its durable store has not finished. The node has no stopped log.
- A sufficient quorum of the membership's acceptors has accepted no successor, so none was chosen with a vote that the copy lacks.

The first alone is not enough: a rollback without a reboot starts new incarnations, which are verified at once, beside an old membership file.
Waiting until the node is a verified acceptor would take until the next `reconfigure`, which is the command that needs the statement.

A stopped log from a copy marks the node that receives it. That also refuses the node's other replicas until the moved one serves, which is simpler than a mark for each partition.

## What remains

A rollback or block-level clone of the volume, a copy that overwrites the existing files in place, and a copy that an earlier release wrote last.
A false statement then loses writes or forks the membership as before. `sim.TestOnlyAFalseStatementLosesTheWriteOfARolledBackVolume` and `nodesim.TestForkAfterWrongTrustIsDetected` show that.

**A mistake.** The first version never cleared the mark after a restart. It compared an accepted value with nil, and one that is read from the disk is empty instead. `nodesim.TestTrustDiskRefusesCopyUntilItHasCaughtUp` found it.
