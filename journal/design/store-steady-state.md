# The store with a full cache

## Problem

A short run keeps every row in memory. With 12 million orders and an hour of tokens, about half of the orders are evicted.
The store then cost 29 µs a write: 12 for reads, 8 for compactions, 3 for flushes and 3 for the row table.
A read took 55 µs, about half of it in opening a table and missing the processor's cache in each sublevel of level 0.

## Method

`store.BenchmarkBooking`, with 12 million orders in a cache of 2 GiB for 18 million writes, without cgo, on a memory file system.
The machine had a load average of 100 to 300, so only the columns of one table, which ran at the same time, are comparable. Each is one run.

| µs a write | Before | Chosen, blocks of 8 KiB | The same with 4 KiB |
| --- | --- | --- | --- |
| All | 28.7 | 20.3 | 21.8 |
| Reads, 0.22 a write | 13.1 | 8.3 | 8.4 |
| Compactions, with those of the preload | 8.0 | 5.3 | 5.8 |
| Flushes, with those of the preload | 2.8 | 3.1 | 3.4 |

The changes were not measured apart:

- A read skips the tables of flushes whose filters lack all keys of its batch. A block property names the flush, so Pebble does the skipping.
- Blocks have 8 KiB instead of 16.
- A flush comes every 8 s instead of 4, or after 40 MiB of payloads. That doubles the replay after a crash, and the unflushed rows and log in memory.
- A flush omits the tombstone of an index row that Pebble does not have. It asks Pebble for the gap around the key, so the rule needs no assumption about the executor.
- A compaction yields every 500 µs instead of every 128 rows and every block.

Outside this benchmark, the partition loop now looks only at fingerprints to decide what to prefetch. Its gain was not measured by itself.

## A tree of our own

Commit 792c984 replaces Pebble with sorted runs in files, with indexes and filters in memory and no block cache. It converts old stores, and passes the
tests of the store and the machine; no cluster was run on it. Commit 05c13a9 removes it.

| µs a write | Pebble, before | Own tree |
| --- | --- | --- |
| 12 million orders in 2 GiB | 29.2 | 15.2 |
| 2 million in 128 MiB, not run at the same time | 49.8 | 18.5 |

It is faster than the tuned Pebble too. It was rejected because it is a second storage engine to maintain, and old data would still need Pebble.

## Options that were not built

| Option | Why not |
| --- | --- |
| Write tables from the resident rows once a minute | Scans and snapshots need the recent rows in order, and a restart needs a minute of log: about 400 MB, and a replay of 1.8 million writes |
| Keep rows out of Pebble until they are 30 s old | It needs a second log, and it helps only because the benchmark deletes its seats after 20 s. Real sales last longer |
| Fingerprints wide enough for `DEL` to skip its read | Three to four times their memory |
| Pebble's value separation | It is experimental, and most rows of level 0 are short |

## Is the workload steady?

Three nodes ran half a share of writes for 20 minutes, with 3 million orders, a cache of 256 MiB and a token retention of 2 minutes.
The key count stayed between 2.77 and 3.34 million. It fell only in periods with refused writes, and was 2.88 to 2.90 million through seven minutes at the full rate.
Token files stayed at 101 to 106 MiB, and resident memory below 840 MiB.

**The tables were not level**: 735 MiB of rows grew to 3,169 MiB. A deferred level 0 had taken the store above `LBaseMaxBytes`, so Pebble opened level 5. That level cannot drop a
tombstone, and held 13 million of them in 15 million entries. The default cache with 12 million orders is close to the same threshold.
A store now has only levels 0 and 6 up to 8 GiB or three times the cache. A second run then stayed between 783 and 1,798 MiB, and below 1,400 after its sixth minute.
It had more refused writes in its second half, so its key count fell to 2.61 million.

Counterexample: a larger store still opens level 5, and then collects up to that much in tombstones.

## Wrong guesses

- I expected smaller blocks to make reads cheaper. From 8 KiB down, the block cache's bookkeeping and the system call dominate.
- I expected longer flushes to be cheaper for each write. They write fewer rows, but merge twice as many runs and build a filter.
- `BenchmarkBooking` reports only the final disk use, which hid the growth of level 5.
