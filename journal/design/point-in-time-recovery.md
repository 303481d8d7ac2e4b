# Point-in-time recovery

## Problem

A sale that was made after the last backup was lost to a mistaken `DEL`, since replication copies the mistake too. An operator needs the state of any recent time,
with holds and tokens and without half a transaction. The copy must stay within 5 s at 30,000 writes a second, survive its node, and never slow the cluster.

## Options

| Option | For | Against |
| --- | --- | --- |
| A cut every second, stored as a difference | It reuses the check of a cut | It is exact only to a second, and pins snapshots at all sites all the time |
| The committed proposals, executed again by the restore | It is compact, and the log has them | A backup omits tombstones, internal tokens and exchange rows, which execution reads. The restore would need a second scheduler for pieces. The log is truncated within seconds |
| The batches of a snapshot transfer | They exist | They merge the writes of a key, and their boundaries differ between replicas |
| The row changes of each proposal | They are equal at all replicas. A restore executes nothing, so a new command needs no code | A small write to a collection saves whole pages |

The first three were rejected by reasoning, and not built.

## Decisions

- **A checkpoint copies its part of the journal,** and only under a lease. Without one that costs an atomic load for each checkpoint, and a comparison for each execution.
- **Every replica retains the changes, in memory.** A position is then all that a reader needs to continue elsewhere. The oldest are dropped whether or not they were read, so nothing waits for a reader.
  The price is that a restart of all sites ends the coverage.
- **A suspended proposal's changes get its own position.** The journal has them just above the last checkpoint, which differs between replicas. A range ends at the complete position, not the stable one.
- **The time of a write is that of its position.** Each checkpoint records the protocol clock and the Unix time from one reading, since the two can be hours apart and the first can step.
  A running maximum makes the times of a partition monotonic across epochs and replicas.
- **A split transaction is excluded, not completed.** Two nodes can date its pieces differently. Completing it could also include the mistake.
- **A slot migration ends the coverage.** Following it would need the history of each new partition from its first proposal. The first plan was to stop at a slot's marker row.
  That is too late: the source writes it only when it deletes the rows, after the destination has served writes. The replica checks its ownership instead.
- **The log has no index file,** so it can be copied while it grows. Each frame states how much was synced before it, which tells damage from a torn write.
  A truncated log cannot be told from a shorter one.
- **A restore builds an ordinary backup in temporary files,** so fences, refunds and resumption are unchanged. It holds four of 64 ranges of slots in memory.

## Results

Each is one run of real processes, on four cores of a busy machine. The [backup reference](../../docs/backup-reference.md#speed) has the lag and the restore's speed.

- At 30,000 writes a second the mean latency was 68.2 to 69.4 ms without a follower, and 67.8 to 69.2 ms with one, by intervals of 1 and 2 s.
  That includes 8 s in which the follower was stopped. It caught up within 2 s. Its node was then killed.
  The export of the restored cluster had the same 1,100,530 lines as that of the source.
- On ring7 with two partitions, the follower's node was paused, the next one killed, and the third cut off. The log had each of 2,657 acknowledged writes once.
  Each write's time was at least 0.1 ms after its request, and 102 ms before its reply. The pause stopped the coverage for between 2.3 and 4.3 s.

## Limits

- A follower that was killed cannot continue its directory, although the replicas keep their changes for two minutes.
- A provisional deadline is saved without the time that has passed since its write. A restore to a time before its settlement can end that hold late, but not early.
