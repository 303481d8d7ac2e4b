# Sorted layers instead of Pebble

**This misses the target of 8 to 10 µs a write.** Storage and execution went from about 32 µs to about 22 on resident data, and from 79 to 32 with data four times the cache.

## Problem

[Rows in place](in-place-rows.md) kept Pebble and put change files in front of it. Apart from its cheaper sweep it gained about 1.4 µs, and it had six regressions.
So only its sweep was taken over. The profile of the remaining store had no large function of ours, but Pebble's cost for each row was high:
0.3 µs to write it, 0.35 to compact it, and over 20 µs for a point read.

A booking write changes 10.8 rows, counted from the workload of `BenchmarkSteadyBooking`:

| For each write | Records | Index rows | Tokens |
| --- | --- | --- | --- |
| Half a hold of 2.5 seats, with its customer and its show's counter | 2.25 | 1.25 | 0.5 |
| A quarter of a confirmation, and of an order | 1.1 | 0.6 | 0.25 |
| A quarter of an expiry: each seat becomes a tombstone of rule T10, and counters are refunded | 0.95 | 1.25 | |
| Clearing those tombstones | 0.6 | 0.6 | |
| Deleting old seats, customers and orders | 1.4 | | |

Over half of these versions are gone before the next flush, and most of the others within a minute.

## Options

| Option | Expected gain | Decision |
| --- | --- | --- |
| Finish fc092bb0 | 1.4 µs, measured there | No. Its gain also needs rows that live for seconds, as only the benchmark's do |
| Tune the merge and keep Pebble | About 4 µs, and little for cold rows; not built | No |
| Sorted change files in front of Pebble | 1.5 to 2 µs more, for 256 MiB; not built | No |
| An unsorted log with an index entry for each key | Not built. Scans, digests and slot migrations need key order, and the index takes four times the fingerprints' memory | No |
| Our own sorted files | Below | Yes |

The store is still a log-structured merge tree. It is cheap because it does less than Pebble: a row has no sequence number, a snapshot is a list of layers,
there is no block cache, and every index is in memory. [Storage](../../docs/storage.md#the-store) describes it. Two things are particular to it:

- **Each row has the size of the version that it replaces,** which the row table knows anyway. Garbage is then a sum, where we had sampled tables, and a row that is inserted and deleted vanishes in any merge, where we had searched for gaps.
- **A merge commits each file.** That replaces the spans, which had bounded Pebble's compactions.

The code that steered Pebble is deleted: its scheduler, spans, garbage samples, ingestion filters, gap search and the loader's own merge. Pebble remains to read the stores of earlier releases.

| Rule | Otherwise |
| --- | --- |
| A merged row has the replaced size of its oldest version. So has a key that one batch writes twice | A row that is deleted, inserted and deleted again reappears |
| A key is an insertion only if the row table proves that it was absent | The deletion of an evicted row is dropped |
| Execution never sets an index row that exists. The command tests check that | The same, for a deadline |
| A loader reserves the oldest layer before it has the rows | A merge of the transfer's changes drops their tombstones |
| `STATE` is replaced before a merged file is released | A crash leaves a state without its files |

## Results

04962e75 against the layers, with the changes below except for the last two. Three alternating runs each, on an otherwise idle AMD EPYC machine of 32 cores, whose processors waited for the host for at most 0.2% of their time.
The cases of one run ran at the same time. The booking figures include the sweep, which only a coordinator runs, and the collection of the generator's garbage.

| | Pebble | Layers |
| --- | --- | --- |
| Booking, 3 million orders, resident, 300 s: µs a write | 30.9, 36.4, 32.1 | 22.4, 23.1, 19.2 |
| Bytes to disk a write, without the log; MiB on disk at the end | 863 to 886; 1,760 to 1,924 | 686 to 693; **2,135 to 2,200** |
| The same with a cache of 210 MiB, 210 s: µs a write | 79.2, 84.2, 76.6 | 32.4, 33.5, 29.3 |
| Reads from disk a write; MiB on disk | 1.16; 1,618 to 1,723 | 0.68; 1,445 |
| `BenchmarkFullLoad`, 3 million keys: µs a write; peak MiB | 5.2 to 5.9; 930 | 4.2 to 4.6; **1,060** |
| Opening those 3 million keys, s | 1.4 to 1.7 | 0.8 to 0.9 |
| A transfer of a million keys, s | 1.5 to 1.9 | 0.74 to 0.79 |
| 5,000 seats without any cache, ms | 704 to 748 | 13 to 15 |
| `BenchmarkLongValues`, 4 KiB: median µs to write, read, scan | 44, 51, 9.3 | 13, 7.1, 2.3 |
| 64 KiB | 364, 125, 151 | 161, 73, 14 |
| 1 MiB | 4,558, 954, 1,632 | 2,631, 656, 179 |

Part of the gain with a small cache is that the row table now has the block cache's quarter. All files were in the kernel's page cache.

One simultaneous run each had 12 million orders and 3 GiB, for 1,300 s of load, on five Intel cores of a busy machine with 1.3% stolen:

| µs a write | Pebble | Layers |
| --- | --- | --- |
| Decoding, lookups and execution | 10.4 | 10.2 |
| Selecting evicted rows; reading them | 1.9; 2.7 | 1.1; 0.8 |
| The writer | 7.3 | 6.2 |
| Flushes; compactions | 4.1; 4.6 | 2.5; 1.2 |
| The sweep | 5.7 | 2.1 |
| **All** | **42.0** | **27.7** |
| Bytes to disk; peak MiB of memory | 1,036; 4,166 | 760; 3,727 |
| Peak MiB on disk | 5,481 | **6,669** |

All layers were then merged when half of their bytes were garbage. Since that took more disk than Pebble, a large store is now merged at a third plus 256 MiB.
By arithmetic that lowers the peak by 1 GiB, for 70 bytes and 0.15 µs a write. It was not measured again.

### Each change's own gain

These come from the profiles of single runs on the busy machine, with 2 million resident orders. Unchanged functions differ by a tenth between such runs.

| Change | Function | µs before, after |
| --- | --- | --- |
| The sweep's collected rows in sorted runs; scans of layers | The sweep | 5.1, 2.7 |
| Layers | Flushes; compactions | 3.3, 2.3; 3.1, 0.7 to 1.3 |
| One lock for 64 rows, overwriting any value that fits, the journal's hash | Row table | 2.7, 2.1 |
| A radix sort on the bits that differ | Sort | 1.4, 1.0 |
| The journal's hash for the batch's filter | Building a layer | 0.95, 0.66 |
| Reused journal memory; assigning a change's fields one at a time | `appendChange` | 0.80, 0.43 |
| A change's size in its journal entry | `Checkpoint` | 0.34, 0.19 |
| The sweep resolves its records together | `buildKeySweep` | 0.97, 0.51 |
| Prefetching by declared keys, with 12 million orders | `Prefetch` | 1.9, 1.1 |
| Fingerprints on huge pages, with 12 million orders in 1 GiB; simultaneous runs | The three lookups of a key | 4.6, 4.0 |
| The token table opens during the warm-up, whose readers hash the keys | Opening 12.8 million keys, three alternating runs | 5.1 to 6.3 s, 4.6 to 5.4 s |

### In a cluster

At 2bce8558, which also has changes to replication and the front end, seven nodes on the idle machine carried one share from `holdload`, with 12 million keys and tokens kept for 120 s.
In one run, seconds 240 to 300 had 1.098 / 1.36 floors, no refusal, 0.228 CPU seconds for 1,000 writes, and at most 3.6 GiB a node. No earlier commit ran beside it.

Three nodes on a file system that drops unsynced writes lost nothing in 27 power losses, aimed at flushes and transfers, and their digests were equal. Those stores were small, so only the unit tests interrupt a large merge.
Converting and opening a Pebble store of 12 million keys took 13 s.

## Wrong guesses

- That batches of 4 MiB would make the flush's merge cheaper. Simultaneous runs took 23.4 and 23.8 µs: the sort lost what the row table gained.
- That matching a bucket's tags in one word would speed up the journal's lookups. They stayed at 0.5 µs, which is the bucket's cache miss.
- That the second decoding was most of a prefetch. The fingerprint's cache and TLB miss is as large.
- That merging all layers at a third of garbage would do. The short-lived rows of the newest layers reach that alone in a small store, which then wrote 1,013 bytes a write instead of 669.

## Distance to the roofline

The prototype of a hash log takes 6 µs. No function now has over a twentieth of the 22, so tuning will not halve them. What remains, and what could remove it:

| Part | About, µs | Idea, not built |
| --- | --- | --- |
| Decoding, lookups and execution | 9 | Decode and look up the next group on another goroutine. That saves no CPU, but raises the peak |
| The writer | 5 | Execution that updates the row table in place saves 2, but needs before-images by position |
| Flushes and merges | 3 | Derive the expiry index from the records, which removes a third of the rows from every part |
| The sweep, at one replica | 2 | Expiry without tombstones, which are a sixth of the rows. That needs a new rule T10 |
| Garbage collection and time bounds, mostly the benchmark's own | 2 | |

Compressing blocks would save disk bytes at about 0.5 µs a write. It was not tried.

## Known limits

- The trailers of files stay in memory, at about 0.5% of the data.
- The changes of a snapshot transfer have no replaced sizes, so long values that they delete count as short garbage until a later merge.
