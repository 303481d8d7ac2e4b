# The log's layout

## Problem

Every fact is synced before it counts, so fdatasync is on the commit path at the origin and again at each
acceptor. On one machine 35 nodes each sync 500 times a second. Recovery must also tell a torn tail, which
is harmless, from damage, which must stop the replica from voting.

## How to write

A throwaway program: 35 writers on one ext4 virtual disk, 4 to 32 KiB every 2 ms, three rounds of 1.7 s
with the options alternating. Ranges span the rounds.

| Option | Syncs/s a writer | p50 ms | p99 ms | CPU µs a sync |
| --- | --- | --- | --- | --- |
| Append | 386 to 449 | 1.78 to 2.18 | 4.9 to 7.3 | 197 to 226 |
| `fallocate` | 437 to 458 | 1.32 to 1.77 | 4.9 to 6.0 | 166 to 194 |
| Zero-filled | 499 | 0.46 to 0.63 | 1.1 to 1.6 | 172 to 192 |
| Zero-filled, page cache dropped first | 499 | 0.57 to 0.68 | 1.5 to 2.5 | 153 to 161 |
| Zero-filled, `O_DIRECT` + fdatasync | 498 | 0.51 to 0.61 | 1.4 to 1.5 | 134 to 143 |
| Zero-filled, `O_DIRECT` + `O_DSYNC` | 499 | 0.43 to 0.61 | 1.1 to 1.6 | 130 to 140 |

Overwriting written blocks is the whole latency gain; `fallocate` gives little of it. Direct I/O leaves
latency alone and saves 21 to 27% of the CPU. `O_DSYNC` is within the noise of fdatasync, so the log keeps
the explicit call, which tests can intercept and which works the same on macOS.

In the real log (`BenchmarkCommit/logs=35`, 5 s, alternating), direct I/O cost 150, 168 and 191 µs a commit
against 167, 216 and 204 buffered; p50 was 0.93, 1.12 and 1.42 ms against 0.90, 1.56 and 1.64, and p99 4.1 to
4.9 ms for both. Those runs include zero-filling. Over the second half of two 16 s runs, p50 was 0.81 and
1.38 ms and p99 2.4 and 4.0 ms. That is worse than the raw figures. The machine was much busier then (load
average 9 to 22, against 2), and I did not separate that from the cost of maintenance.

**Chosen:** zero-filled, recycled segments with direct I/O, sized from 1 to 16 MiB by the write rate.

A wrong guess: I first recycled a segment only while spare bytes were below the bytes in use. A log that is
released after every rotation then created and deleted a file each time (file number 140 in a test that
should stay under 60). The budget now excludes the two mandatory spare segments.

## Torn or damaged

These were reasoned about, not measured.

- One checksum a record or group can't tell a bit flip in the last synced group from a torn write, and
  would silently drop an acknowledged vote.
- A commit marker after the sync can, but costs a second sync or lags by one group.
- **Chosen:** a checksum and the group's identity in every sector, for 3.1% of the space. A torn group has
  whole old sectors; a corrupted one has an invalid sector. Headers at fixed positions also mean that a
  client's value can never be mistaken for one. A disk that tears inside a sector can be reported as
  damaged, which is the safe direction.

Two torn groups at one position can together have every sector, so `Open` erases a torn group. Removing
that step, or the rewrite of the last group, fails the tests.

A manifest lists each segment before its first write, because numbered files alone can't show that the
first or the last one is missing. It maps numbers to files, so recycling needs no rename of the segment.
