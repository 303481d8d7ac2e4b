# Compaction under the full load

## Problem

On 35 machines with 60 million preloaded keys, cold writes took 1.41 / 9.8 floors (mean / p99), against 1.15 / 1.63 on an
empty cluster. CPU rose from 0.155 to 0.251 s per 1,000 writes, epochs changed, and a node reached 4.9 GiB. The last four
of the ten minutes were normal.

## Cause

Three sites of one node, with 12 million keys and one node's rates, reproduced it. A log of each compaction showed 1 to 4
tables of level 0 merged into up to 58 tables of the last level, one compaction after another at about 130 MB/s. A node
wrote 63 MB/s on average over 300 s; its log and its flushes account for 8.5.

1. A small store deferred level 0 up to the row table's limit, so the preload left most of its 2 GB there.
2. Spans come from the last level, which was small, so those tables crossed every later span.
3. Pebble stops adding sublevels to a compaction once it has 100 MiB and the next one would add half as much again.
   Wide tables reach that at once, and each such compaction rewrites all that they overlap.

A restart also chose new span boundaries, which the existing tables crossed. `BenchmarkFullLoad` had missed all this:
its runs were short, and it has no log whose syncs could suffer.

## Roofline

Per write of the on-sale at one replica, the log takes about 190 bytes and the flush 90. Rewriting 2.2 GB once in 64 flushes
adds 290, for 570 in all, or 17 MB/s. Measured: 490 to 650 bytes.

## Result

Seven nodes with 4 cores each on one otherwise idle 32-core machine, sharing its disk. ring7, the on-sale at scale 0.2, which
is one partition's share: 12 million keys, 30,000 writes/s and 80,000 reads/s. Each commit preloaded once; then three
alternating runs of 130 s, each after a restart. No answer was wrong.

| | Before, `5d79619` | After, `0d3c704` |
| --- | --- | --- |
| Cold writes, floors | 1.087 / 1.33, 1.513 / 8.89, 1.079 / 1.68 | 1.041 / 1.10, 1.040 / 1.10, 1.043 / 1.11 |
| Slowest write, ms | 2,629, 1,742, 714 | 190, 195, 186 |
| Refused or unknown | 23, 115,853, 0 | 0, 0, 0 |
| CPU s per 1,000 writes | 0.166, 0.322, 0.177 | 0.150, 0.145, 0.164 |
| Disk, MB a node, log included | 3,003, 13,756, 3,947 | 2,274, 1,894, 2,533 |
| Largest node, MiB | 3,404, 3,217, 3,194 | 2,730, 2,710, 2,696 |
| Restart, s | 10, 7, 7 | 6, 6, 6 |
| The preload's disk writes, MB a node | 4,531 | 8,324 |

The preload now pays for its own compactions. At twice the rates, in runs of 80 s, `0d3c704` gave 1.064 / 1.23, 1.056 / 1.18 and
1.064 / 1.25 floors with nothing refused. One of those runs had a write of 618 ms, which I did not explain.

## What each change gains

The machine for these rows was shared, at a load of 10 to 150. Bytes and memory are reliable; times only between adjacent runs.

| Change | Measured |
| --- | --- |
| Level 0 bounded by half the other levels, spans restored at `Open`, compactions and deletions paced, huge pages populated in a system call (`8e35c1e`; not measured apart) | Three sites: 63 to 16 MB/s. A compaction merges 52 to 133 tables into 8 to 18, at 10 to 16 MB/s. 600 s at 1.063 / 1.28 floors without an epoch change |
| Block cache of 32 MiB while resident, and dead rows bounded at an eighth instead of a quarter (`0d3c704`) | After 150 s, 2,864 instead of 3,464 MiB resident. Table updates cost 0.7 µs a write at the old limit, so the extra copying has room |
| `Announce`: the rows of a step's commands loaded together (`cd930a7`) | Loop time of `BenchmarkFullLoad`, alternating: 5.7, 4.7 and 4.3 to 4.2, 3.6 and 3.1 µs a write. Groups of 6 gain as much as groups of 82 |
| After an eviction, compactions due at 16 sublevels instead of 4 | 1,592 to 566 bytes a write; see below |
| `FindHiddenKeys` never reads the disk | Not measured |

**`Announce` does not show in a cluster.** At twice the rates, `9eeba9e`, whose replica calls it, took 0.109, 0.102 and 0.105 CPU s per
1,000 writes, against 0.112, 0.099 and 0.103 for `0d3c704`. The expected gain is 0.008. Those commits also differ by metrics and
slot ownership checks on the same path, which I did not separate.

### Depth of level 0

Resident, 12 million keys, 30 million writes at 60,000 a second, side by side. Bytes exclude the log.

| Due at | Bytes a write | CPU, µs a write | Store, MiB | Scan of 10 rows, p50 / p99 | Open, s |
| --- | --- | --- | --- | --- | --- |
| 64 | 324 | 9.6 | 2,185 | 0.56 / 2.2 ms | 9.7, 5.6, 7.3 |
| 128 | 227 | 9.1 | 2,666 | 0.70 / 2.8 ms | 9.7, 12.8, 5.7 |

**Chosen: 64.** 128 saves a fifth of the node's disk writes and 0.5 µs, but costs a fifth more space, and doubles the tables that
a miss probes just after the first eviction.

Evicting, 6 million keys (1.1 GB) in a 900 MiB cache, 200 s, side by side:

| Due at | 4 | 8 | 16 | 32 |
| --- | --- | --- | --- | --- |
| Bytes a write | 1,592 | 1,014 | 566 | 455 |
| CPU, µs a write | 34.5 | 32.4 | 30.8 | 33.0 |
| Loop, µs a write | 13.7 | 14.1 | 14.9 | 19.1 |

**Chosen: 16.** In a calmer run of 30 s the loop took 6.9 µs a write and a tick 1.5 ms at p99. Half of the CPU was in prefetches.

## The other suspects

| Suspect | Finding |
| --- | --- |
| Eviction | It never happened: 12.3 million keys fitted for 600 s, although the table was at its limit |
| Garbage collection | A live heap of 75 MiB, a cycle every 1.4 s, 2% of the CPU. In an 8 s trace, fibers had two assists above 2 ms |
| Waiting for the row table's mutex | No wait above 2 ms in that trace |
| Huge page faults | 7.9 ms each on memory that the virtual machine had not used, on the store's writer. A fault cannot be preempted, so it can delay a stop of the world; hence `MADV_POPULATE_WRITE` |
| Deleting tables | With ext4's `discard`, removing 128 MiB raised a concurrent log's p99 sync from about 1 ms to 5 to 16 ms; hence the paced deletions |
| Direct I/O for tables | It saved 0.5 to 2 ms of CPU a MiB in a throwaway program, and no sync latency. Not adopted: compactions and the warm-up would then read the disk |
| Discarding proposals after a flush | It pauses the loop for 3.2 ms on average, at most 5.9, every 4 s. Unchanged |

## Wrong guesses

- I expected eviction or garbage collection. The recovery after six minutes should have ruled out both.
- Deferring a small store up to the table's limit had saved 44 bytes a write in [memory-table.md](memory-table.md). It was the cause.
- Pebble's own deletion pacing looked sufficient. It does not end at `Close`, which would wait for it.

## Small stores on a shared disk

With 35 nodes of 2 million keys on one machine and one disk, the bound of half the other levels left compactions running after a preload, on a machine that has no
capacity to spare at the full load. Nine runs of 20 s gave cold writes of 1.11, 1.12, 2.5, 2.7, 2.7, 3.6, 4.9, 5.6 and 5.9 floors (three of them also had the priority of
[admission.md](admission.md)). With level 0 deferred up to 512 MiB instead of 64, three runs gave 1.13, 1.11 and 1.13, and each took 20 s less with its preload. Those alternated with the runs of 1.11,
1.12 and 5.6, so the gain is in the bad cases only, and the evidence is weak. The compaction is postponed, not removed: a run of 20 s no longer contains one.
