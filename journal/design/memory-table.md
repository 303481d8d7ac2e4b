# The memory-resident row table

## Problem

With Pebble alone a replica spent 21 to 36 µs a write on a million keys
([store-and-overlay.md](store-and-overlay.md)), and 56 to 97 µs on 12 million. The whole cluster may spend
140 µs over seven replicas. The aim was 3 to 5 µs a replica. **That aim is missed:** the result is 12 to 25 µs
on 12 million keys, 4 to 6 times less than Pebble alone in the same conditions.

[compaction-pacing.md](compaction-pacing.md) continues this entry, and reverts its deferral of a small store.

## Method

`BenchmarkFullLoad`: 30,000 writes/s (60% SET, 30% SET NX, 10% DEL) and 11,000 reads/s, values of 32 to 256
bytes, a flush every 4 s, a 3 GiB cache, `GOMAXPROCS=4`. CPU is that of the process per write, with reads,
command execution, compaction, garbage collection and the benchmark's own sleeping included. A tick is
2 ms of work: 60 writes and 22 reads.

The machine is a 32-core virtual machine that other work kept at a load of 9 to 120. The same code varied by
a factor of 1.7 between runs, so compare only adjacent ones. On 1,000 keys, where no lookup should miss
the processor's cache, the benchmark still takes 8.2 µs a write, 3.6 of them on the loop.

## Pebble alone against the table

12 million keys, 32 s a run, alternating. Pebble alone was measured at `c6c52fc`, and `b07f1a9` is the last
commit that has it. The table was measured at `2f9977d`.

| | Pebble, Zipf 0.6 | Table, Zipf 0.6 | Pebble, uniform | Table, uniform |
| --- | --- | --- | --- | --- |
| CPU, µs a write | 97, 82, 95 | 19.6, 13.6, 19.6 | 89, 88, 96 | 25.1, 20.5, 24.5 |
| Loop, µs a write | 31, 20, 30 | 6.8, 6.2, 6.4 | 25, 20, 29 | 6.7, 6.6, 6.7 |
| Tick p99, ms | 8.0, 6.4, 6.9 | 1.1, 1.1, 1.1 | 6.8, 5.9, 6.6 | 1.1, 1.1, 1.0 |
| Slowest tick, ms | 22, 29, 25 | 6.1, 7.4, 3.5 | 28, 20, 29 | 6.3, 5.3, 4.1 |
| Disk, bytes a write | 2,195, 1,789, 2,043 | 356, 108, 356 | 1,924, 1,943, 2,010 | 605, 358, 605 |
| Peak resident, MiB | 2,248, 2,328, 2,479 | 2,555, 2,562, 2,608 | 2,460, 2,425, 2,487 | 2,675, 2,614, 2,620 |
| Open, s | 0.0, 5.3, 0.0 | 14.1, 10.5, 14.1 | 2.6, 0.0, 1.5 | 14.8, 14.4, 12.4 |

A run of the table appears to contain zero, one or two compactions, hence its three levels of disk bytes.
Runs of 8 to 27 million writes, at 8 to 10 times the rate, average over those: 9.4 to 16.9 µs and 350 to
390 bytes a write. They also reach the steady amount of dead rows: 2.9 to 3.1 GiB resident. The store's
files were in the page cache at every start; a cold disk was not measured.

**Chosen:** the table. It pays with start-up time, and when the data does not fit. With 2 million keys in a
117 MiB cache it took 75, 95 and 63 µs against 68, 72 and 59 for Pebble alone, and wrote 1.6 times the bytes.
Compacting at 2 sublevels (72, 78 µs), with 4 KiB blocks as well (62, 79 µs), was not clearly better.

## What each change gains

| Change | Measured |
| --- | --- |
| The table, with Pebble's own scheduler at 16 sublevels | 56 to 17.8 µs, in runs minutes apart at different rates. Disk bytes stayed at about 2,100. |
| Compactions deferred to 64 sublevels, with `FlushSplitBytes` of 1 MiB | 2,132 to 534 bytes and 17.8 to 11.0 µs, again minutes apart |
| Fixed spans instead of `FlushSplitBytes`, side by side (8 spans by slot; the code derives them from table sizes) | 534 to 347 bytes, 11.0 to 9.4 µs; a compaction takes 2.4 s instead of 17 |
| Runs and ingestion instead of the memtable (`6b1f294` has the memtable alone), alternating | 15.8 and 16.9 to 14.5 and 15.2 µs |
| Deferring a small store up to the table's limit, 2 million keys, one run each | 178 to 134 bytes. CPU fell from 9.8 to 7.4 µs, but the loop got faster too, so part of that is noise. |

Huge pages, loading 32 index slots together in the writer, three warm-up readers, 16 KiB blocks and yielding
during compactions were added from profiles or by reasoning, and not measured one by one.

## What remains

A profile of a run at 14.5 µs a write:

| Part | µs |
| --- | --- |
| Table lookups on the loop: 1.4 a write, each a chain of cache misses | 2.5 |
| The rest of the loop: command, overlay, journal | 2.8 |
| Compaction, table writes included | 4.0 |
| Sorting, runs and table updates | 2.3 |
| Merging and ingesting runs | 0.9 |
| Garbage collection and scheduling | about 2 |

Not tried: looking up all the keys of a tick together, so that their misses overlap, which needs a batch
call from the replica; deeper deferral, which slows `SCAN` and the warm-up; a file format of our own.

## Wrong guesses

- I expected coalescing to matter. At Zipf 0.6 over 12 million keys, few keys repeat within 4 s. The gain
  is from rewriting the last level less often.
- I expected a high `L0CompactionThreshold` to be enough. Pebble then merged 0 to 16 MiB of level 0 into
  500 MiB below it, because tables of different flushes do not align, and it caps a compaction's share of
  level 0 at 500 MiB. A fixed threshold would also make every miss of an evicting store probe 64 filters.
- I expected lookups of 0.5 µs. They take 1.1 to 1.8 µs on this machine under load.
- Tables written with the last level's options mark tombstones as obsolete, so deleted rows reappeared once
  such a table was ingested into level 0. The model test found it before the change was committed.
