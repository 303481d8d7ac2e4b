# Rows in place

This continues [hot and cold rows](hot-and-cold-rows.md) in commit fc092bb0. Commit d984a89b removes both stages; [sorted layers](sorted-layers.md) replaced them. **It misses the target of 8 to 10 µs a write.**
With 12 million orders a write went from 33.7 µs to 28.4 and 31.0 in two runs. Most of that gain is in the sweep, which only the coordinator runs.

## Method

`BenchmarkSteadyBooking` ran on five cores beside tests and other runs. In the long runs, 0.6 to 4.6% of the machine's busy time was stolen; the short ones have no such figure.
Unchanged functions differ by up to 13% between runs, so **a difference of under 2 µs between single runs shows nothing**. "Before" is 4c0787e9, the change files with a hot run.

| Step; 2 million orders, resident, 160 s; one run each | µs a write | What the profile attributes to it | Peak MiB |
| --- | --- | --- | --- |
| Before | 24.5 | | 2,253 |
| c80651f1: all hot rows in buckets by key range | 26.8 | The buckets cost 5.2 µs. Flushes save 2.4 and the sweep 0.8 | 2,016 |
| 8b2b3715: records only in the row table | 21.2 | The buckets fall to 0.6 µs. Flushes rise by 0.9 | 1,727 |
| aa8c11d2: the sweep's sorted runs instead of a map, one read for each slot, prefetched records | 18.6 | The sweep goes from 3.5 to 1.5 µs | 1,770 |
| c7a78316: a batch in the file's encoding, reused buffers | 17.9 | Encoding saves 0.5 µs | 2,023 |

The next runs were later, on a busier machine. Those marked * include cf60ebf8, which had no effect and was reverted.

| Before; after | µs a write | Bytes to disk | Peak MiB |
| --- | --- | --- | --- |
| That load, three runs each, alternating* | 24.3 to 25.3; 21.1 to 22.2 | 303 to 313; 379 to 383 | 2,170 to 2,218; 1,790 to 1,840 |
| 12 million orders, 3 GiB, 480 s, with the compactions that the preload owes | 33.7; 28.4 and 31.0* | 477; 514 and 540 | 4,854; 4,399 and 4,314 |
| 2 million orders in 700 MiB, which they nearly fill, 130 s | 24.6; 28.6 | 341; 600 | 2,132; 2,308 |

In the last row only the new store evicted. A tombstone then kept its row's value in the table. It now keeps only its key, which lowered the misses from 0.15 to 0.11 a write.
That run took 24.8 µs on a quieter machine. **So the table still evicts earlier than before,** probably because tombstones count toward `cache_bytes`, as the hot run did not. The other figures precede this change.

| `store.BenchmarkHotRows`: a million hot records, before that change | Before | After |
| --- | --- | --- |
| A scan of 10 rows, median; slowest | 56 to 93 µs; 0.2 ms | 11 to 17 µs; 3 ms |
| A scan of all | 0.06 to 0.08 s | 0.23 to 0.34 s |
| A restart after a crash | 1.1 to 2.1 s | 2.8 s |

## Design

- A short record is *dirty* in the row table. Its header has its change file's number, an insertion bit and a tombstone bit, and it is not evicted.
- A key's first write in a file appends 8 bytes to a list: four bytes of the key, and its tag in the index. A flush sorts the list. A scan merges the lists and looks up the tags.
- A write copies a dirty row to each open view that lacks its before-image. Scans, snapshots and the flush of cold rows all use such views.
- Every other row is in a *bucket*, a small hash table for a key range, which is copied on write. The expiry index is ordered by time, so its buckets act as a timing wheel:
  a cancelled deadline frees its slot, and the sweep meets no tombstone and merges no runs.
- A change file is its batches in order. The hot run, the merge at each flush and the runs' filters are deleted. Execution and the logical rows are unchanged.

| Rule | Otherwise |
| --- | --- |
| A version that replaces one being ingested is no insertion, and no gap is searched meanwhile | Its deletion is dropped, and the row reappears from Pebble |
| A record's tombstone is always dirty | The table cannot see a tombstone in a bucket, and calls the next write an insertion |
| A replay keeps a key in only one of the two structures | After a restart with a smaller cache, an old version reaches Pebble under a later insertion. The model test found this |
| A read from disk waits while a long value replaces a dirty row | It returns a version older than both |

A dirty row has no second copy, so a replica cannot check it against itself. Its corruption changes the digest, which only a comparison of replicas shows.
Three tests of that self-check now first move their rows to Pebble.

## Wrong guesses

- **That a second ordered structure is cheap if it is updated in place.** I expected 1 µs with prefetching, and measured 5.2. It is cheap only for deadlines, whose writes are close together.
- That skipping lookups of fingerprints and cached rows would save the 1 µs that the profile gave them (cf60ebf8). Simultaneous runs took 29.23 and 29.28 µs.
- That replaying a change file in prefetched groups would halve the restart. It took 2.0 to 3.1 s, and was not kept.
- `TestFault04DamagedLogAndStoreAtTwoSitesAreRepaired` failed once: a node quarantined no store, though the digests were equal. The test took any rewrite of `STATE` for a finished flush,
  but the version rises before the first change file is renamed. I inferred that cause from the code. The test now compares only the fields.

## What remains

| µs a write, 12 million orders, the run of 28.4 | |
| --- | --- |
| Decoding, lookups, execution and the journal | 9.5 |
| Writer: row table 3.3, collecting and sorting 1.0, tokens 0.7, buckets 0.6, encoding 0.5 | 6.6 |
| Selecting evicted rows; reading them | 1.7; 1.6 |
| Flushes; compactions | 2.5; 0.5 |
| Garbage collection, the generator's included | 2.3 |
| Sweep | 1.8 |

These are not built. The gains are estimates, and together they leave about 20 µs.

1. **Execution still writes to the journal,** and the writer looks each row up again. Updating the table directly needs before-images by position, not by view: 2 to 3 µs.
2. **Index rows still pass through the journal, the sort and the change file,** for about 1.2 µs. Deriving them needs each record's previous value, also in a replay and a transfer.
3. Tokens and commands are no cheaper. Selecting evicted rows decodes each payload a second time, for 0.8 µs.
4. Records need no sort in a batch, only the removal of repeated keys: 0.5 µs.

## Before this goes to main

- Measure a cluster's p99. A scan of records now waits for the batch or warm-up step in progress, and the writer reads Pebble for a gap under `runMutex`.
- `ScanBounded` does not count the list entries of deleted rows, so a `SCAN` after a mass deletion can examine millions.
- Before-images are in the Go heap, and are not charged to `cache_bytes`. Their cost during a long transfer is not measured.
- A short-lived record of over 512 bytes can reach Pebble with its tombstone. Pages of collections use the buckets, and are not timed.
- Run `nodesim`, `powerfs` and all of `test/`. Only seven fault tests and the opening of the three releases' data were run. The race detector covered only part of package `store`.
- The change files of `wip/store` have another encoding, and are not readable here. No release wrote them.
- aa8c11d2 does not depend on the new store, but was not tried on main.
