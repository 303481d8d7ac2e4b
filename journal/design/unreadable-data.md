# Unreadable data

## Problem

`EIO` from a read of a segment, a table or a small file failed every start, although the docs promised a repair. Only checksum and size errors
counted as damage.

Reading the repair showed two more faults. A node that quarantines its log is a new incarnation, so if a majority does that at once, the partition
refuses service for good, with intact data in `wal.damaged`. A storage service that fails reads for a minute in several regions would cause exactly
that. And a second damage deleted the first quarantined copy without any check.

## Options

None was timed, since they differ in safety and not in speed.

| Option | Verdict |
| --- | --- |
| Treat `EIO` like a wrong checksum | Turns a transient error at a majority into a permanent outage |
| Retry for some time, then quarantine | A timeout is no evidence: the error may last longer |
| Quarantine at once, and move the copy back if it becomes readable | Needs a proof that the replacement has promised nothing, and a background probe |
| Quarantine once a majority serves without this node (chosen) | Needs the transport before the log is open, and one existing call |

A node asks only after its replica has stopped. Among any f+1 replicas with unreadable files, the last to stop finds at most f voters, until one of the
others is repaired. So at most f give up their data. The others restart every second, which reads the files again.

A wrong checksum is still quarantined at once. Reading again rarely helps there, and a node that waits could not serve a salvage from its intact store.
Its earlier copies are deleted only under the same check, and are numbered otherwise. This split relies on Pebble never reporting a failed read as
corruption. A test fails each read of an `Open` and a scan in turn, and found no such case.

A running store does not write `DAMAGED` for a failed read, because that is permanent. It writes `UNREADABLE`, and the next `Open` reads every file.
Without a marker, a bad sector that only a compaction reaches would restart the node forever.

Reads are told from writes by `fs.PathError.Op`. A failed write is no damage: the replacement would fail too.

## Counterexamples

- A waiting node serves none of its partitions. Two nodes with bad sectors in different stores can thus wait for each other, but only if more than f nodes
  of one partition are faulty or down. An operator ends that by moving one directory aside.
- A transient error at one node of a healthy cluster costs a whole state transfer.
- A device that returns wrong bytes for a while, at a majority, still stops the partition. The data stays in the quarantined directories.
- If the data directory itself cannot be listed, the node cannot start.

## The log's sync

The asynchronous write relied on `RWF_DSYNC`, which a sandboxed kernel may ignore. A second request with `IOCB_CMD_FDSYNC` would add a wake-up to each
commit, so segments are opened with `O_DSYNC`. `BenchmarkCommit/logs=1`, 1,000 commits, alternating, on a busy shared machine:

| | p50 µs | p99 µs |
| --- | --- | --- |
| `RWF_DSYNC` | 1,016, 1,035, 1,248 | 3,688, 3,876, 4,206 |
| `O_DSYNC` | 942, 890, 1,169 | 2,672, 2,607, 5,674 |

A request that `io_submit` refuses has had no effect, so the group is written synchronously. An error in a completion still stops the log.
