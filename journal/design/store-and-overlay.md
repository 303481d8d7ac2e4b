# The store and the overlay

## Problem

The store must be an exact snapshot at a position although keys execute in different orders, and the
partition loop must not wait for Pebble. A replica takes 30,000 writes and 11,000 reads a second.

## What Pebble 2.1.7 does

Read in its source; the first five are also exercised by the store's tests.

| Finding | Consequence |
| --- | --- |
| A flush takes a prefix of the memtable queue, and a batch is never split | Without the WAL, a crash leaves a prefix of the batches |
| `Close` does not flush | The store flushes first |
| An invalid `MANIFEST` record is treated as the end of the file | **A bit flip silently rolls the database back.** `STATE` records the flushed batch count; without that check the bit-flip test fails |
| Table sizes are checked only in the background, and blocks only when read | `Open` checks sizes through a read-only open; damage found later is recorded in a file |
| A failed flush or compaction is retried without backoff, and code continues if `Fatalf` returns | The failure handler never returns |
| `DB.Get` skips the last level's bloom filters | Prefetching uses an iterator with `UseL6Filters` |

## CPU

`BenchmarkFullLoad/uniform`: a million keys, paced at the full rate for 8 s, in CPU µs per write with reads
and compaction included. The machine was shared and three variants ran at a time, so compare only within a row.

| Variants | Results |
| --- | --- |
| Default table sizes; single index block; `DB.Get` instead of one iterator | 45.3; 45.0; 46.3 |
| 16 MiB tables and a 256 MiB base level; row blocks; fastest compression | 37.4; 38.8; 44.6 |
| Large tables and single index block; the same with `DB.Get`; the same with 8 MiB memtables | 31.5; 31.2; 40.7 |
| Default; large tables and single index block; the same with row blocks | 41.4; 34.2; 35.3 |
| The same again | 39.0; 32.9; 31.8 |
| The same again | 46.2; 36.3; 36.5 |

**Chosen:** large tables with a single index block, 15 to 21% cheaper; 32 MiB memtables at the default
cache size; no compression. Wrong guess: I expected sorted lookups through one iterator to beat `DB.Get`.
For keys that exist they cost the same. The iterator stays for its bloom filters on absent keys, such as
tokens, a gain that I did not measure.

Before the tuning, a profile gave 52% of the CPU to prefetch lookups (about 15 µs each), 14% to the loop,
11% to flushes and compactions and 7% to the writer. Zipf keys cost 21 µs a write. **Seven replicas therefore
spend 145 to 250 µs a write here, above the whole cluster's budget of 140.** Tuning Pebble will not close
that gap: lookups must come from a memory-resident table, for which `store.Store` is the interface.

## Other choices

- **Sweep.** Scanning the expiry index from its start over a million tombstones took 48 and 55 ms on the
  loop. Remembering the empty range takes 0.04 and 0.06 ms. Applied batches shrink that range, so a row
  written into it later is still found.
- **Prefetch without locks on rows.** The loop inserts a placeholder, and any write, read, eviction or
  installation cancels it. A stale result therefore has nowhere to go. Removing the check fails the model test.
- **Snapshots at a position** are the last checkpoint plus a part of the journal. Writing an intermediate
  checkpoint would be simpler, but Pebble could flush it, and it has no metadata to restart from.
- **Installation** switches to a new database rather than excising the old rows, so it is one rename and
  open snapshots stay valid. A million keys take 1.4 to 1.7 s to write, ingest and install. Large batches
  were not tried.
