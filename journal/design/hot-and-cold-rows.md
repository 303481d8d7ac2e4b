# Hot and cold rows

The first stage of this design is built and tested on the branch `wip/store`, and is part of commit fc092bb0, which d984a89b removes: it saves about 3 µs of a write and
takes 0.8 GiB more memory, and its effect on a cluster's latency is not measured.
[Rows in place](in-place-rows.md) continues it, and replaces the hot run.

## Problem

A hold lives for seconds or minutes, but its rows, its index rows and their tombstones all go through Pebble's tables and compactions.
A cluster's profile, with data four times the cache, gave Pebble 18.5 of 72 µs a write. A prototype of a hash log did all of storage and execution in 6.

## Method

`statemachine.BenchmarkSteadyBooking` runs one `Machine` with holds, confirmations, orders, deletions, the sweep and token expiry, at a level key count.

```sh
CGO_ENABLED=0 go test ./internal/storage/statemachine -run '^$' -bench SteadyBooking -benchtime 1x -timeout 0 \
  -load.keys 12000000 -load.duration 480s -load.speedup 2 -cpuprofile cpu.prof
```

The runs below started from a copy of a preloaded store that a `Loader` had rewritten into the last level. The command above also
includes the compactions that its preload owes. The columns of a table ran at the same time on five cores, beside tests, with under 0.1% of the
busy time stolen. **Each is one run**, not the three that a decision needs. Disk bytes omit the log.

| µs a write; 12 million orders, 3 GiB, 480 s | Before | [Compaction fix](../bugs/starved-manual-compaction.md) | The fix and hot rows |
| --- | --- | --- | --- |
| Loop: execution and reads | 9.4 | 9.3 | 9.5 |
| Loop: selecting rows to prefetch | 1.7 | 1.8 | 1.7 |
| Sweep, which only the coordinator runs | 4.9 | 4.8 | 4.4 |
| Writer: sort, run, row table, token table | 5.5 | 5.5 | 5.6 |
| Flushes, with token files | 2.8 | 2.8 | 4.2 |
| Compactions | 2.7 | 2.6 | 0.2 |
| Reads of evicted rows, 0.1 a write | 2.3 | 2.3 | 1.5 |
| Garbage collection, the generator's included | 1.8 | 1.8 | 1.3 |
| **All, with the scheduler and the rest** | **34.6** | **34.4** | **30.9** |
| Bytes to disk | 933 | 920 | 362 |
| Peak resident MiB | 4,495 | 4,424 | 5,266 |

The last column ends before most of its first compaction. By arithmetic it owes about 0.8 µs and 200 bytes a write.

| Without and with hot rows | µs a write | Bytes to disk | Peak MiB |
| --- | --- | --- | --- |
| 4 million orders, 1 GiB, 360 s, both without the compaction fix | 30.0, 28.5 | 856, 573 | 2,137, 2,719 |
| `BenchmarkFullLoad`: plain writes on 3 million keys, 360 s | 3.1, 3.7 | 194, 174 | 942, 1,687 |

`BenchmarkFullLoad` subtracts its generator's wall time, so on contended cores only the difference of its CPU figures means anything. Its slowest tick went from 54 to 130 ms.

## Stage 1: change files and a hot run

- A flush writes the last version of each changed row to `changes-N`, where N is its first batch. It merges those rows into one immutable sorted
  *hot run* in memory, which also has the recent deadlines. Scans, snapshots, digests and point reads see that as one more run, and are unchanged.
- At 16 files, or at a bound on bytes, the rows whose last change is in the oldest files are *cold*. They are ingested with the header of the last such file.
- The row table tells whether a write inserts a row. A later version inherits that flag, and a tombstone that has it is dropped. For index rows a search of Pebble for a gap decides.
- `Open` follows the files from Pebble's batch count. The count in `STATE` exposes a missing one, and version 2 of `STATE` keeps earlier releases out.
- A stop, an idle flush and a streamed batch move every row to Pebble.

Each of these rules has a counterexample:

| Rule | Otherwise |
| --- | --- |
| The new file is durable before the ingestion | The ingestion omits a cold row that the new batches replaced, and a crash loses both versions |
| A dropped tombstone still goes to the file if it replaces a hot row | A restart finds the row in an earlier file |
| The flag comes from the oldest version in memory | A row that is deleted, inserted and deleted again reappears from Pebble |
| An evicted row is no insertion | Its deletion never reaches Pebble |
| A read that overlaps a flush caches nothing that the flush may have changed | The hot run has no tombstone to show that the row is stale |

Parts measured apart:

| Change | Effect |
| --- | --- |
| Copying ranges of the hot run, instead of passing it through the loser tree | Flushes went from 4.1 to 3.4 µs, but unchanged code got as much faster between those runs. No gain is shown |
| S2 compression of change files | 0.5 µs, for 24 MB a file instead of 57, which saves about 250 bytes a write. Compressed tables might gain the same on main |

## Wrong guesses

- **That Pebble is the largest cost.** With the default cache it is 7.8 of 34.6 µs. The 18.5 µs are of a store that evicts far more.
- That an append is much cheaper than a table. Merging 1.3 million versions from 135 runs costs 1.3 µs either way, and
  two thirds of them survive a flush. Pebble's table writer was the smaller part.
- That the hot run takes its own size in memory. A flush holds two, and the collector doubles that.
- The first benchmark kept the customers of expired holds, and grew by 3 million keys. The second started with 654 MiB of the preload in level 0, which added about 300 bytes a write to both sides.

## What remains

A write changes about ten rows. Each is copied to the journal, a sorted batch, a run, the row table, the hot run and a file. No function of the writer has over a sixth of its time,
so tuning will not reach the 8 to 10 µs expected from the prototype. A replica that does not sweep is at 26. The copies must go. These stages are not built:

2. **Hot rows live only in the row table.** A row's header gets its change file's number and the insertion flag, and a hot row is not evicted. A deleted row that
   Pebble has stays as a tombstone. A checkpoint appends the journal's changes unsorted, and a restart replays the files into the table. Rows become cold
   by a scan of the oldest segments, and only they are sorted. That removes the sort, the run, the merge, the hot run and its memory: about 4 µs.
   Iteration by slot needs a list of the hot rows of each slot, sorted on demand. A snapshot can instead move all hot rows to Pebble first, as a stop does.
3. **Deadlines in a timing wheel.** By the workload's mix, a third to a half of the changes are index rows. Derive them from the records when those become cold, and for snapshots and digests, whose
   content must not change. The sweep then takes hot deadlines from the wheel, with no scan, tombstone or map of collected rows.
4. **Execution updates the table in place,** and the journal keeps before-images for `TakeSnapshotAt` and stale reads. That removes the writer's second lookup, about 2 µs.
5. **Cold rows in append-only files,** with only an index entry in memory, against Pebble. After stage 1 it can gain at most 2.5 µs here, and more with a small cache.
6. **Catch-up by difference.** A change file ends at a checkpoint, and applying a row again is harmless. So a replica whose position is at or after the start of a peer's oldest file needs
   only the later files, and the tokens since. That needs the files kept for longer, at about 300 MB a minute. It also needs the tombstones of the
   rows that were inserted and deleted within the first file, which stage 1 omits.

## Before stage 1 goes to main

- Measure a cluster's p99. A flush allocates up to 256 MiB at once.
- Measure a restart after a crash, which merges up to 768 MiB of change files before the warm-up.
- Move the hot run out of the Go heap, or charge it to `cache_bytes`. An open snapshot also retains one.
- Add the format to the changelog. The branch has the changes to `docs/storage.md`.

Stage 2 keeps the chain of files, the cold rule and the tests, but not the sorted content. Building it first avoids a second change of format.
