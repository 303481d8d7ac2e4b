# Evicted rows, and the store's share of a booking

## Problem

After its first eviction a store lost two things. The row table could no longer say that a key was absent, and most lookups of a booking
are for free seats, new customers and new orders. And batches went to Pebble's memtable, because point reads could not search a hundred runs.
Even a resident store took a tenth of a node's CPU before its first compaction: table updates 4.0%, sorting 2.3%, merging 1.5%, table building 1.4%, copying 1.0%.

## Method

`store.BenchmarkBooking` applies the rows of one share without tokens, about seven for each write, with a flush for every 120,000 writes.
It runs faster than real time, so level 0 is deeper than in a node. It excludes the lookups of the partition loop.
All runs shared a 32-core virtual machine at a load average of 35 to 100, so compare only figures in one row or table.

| 3 million orders, µs of CPU a write | Before | Fingerprints, one write path, sort, merge, index rows | Also buffered writes, background ingestion, 32 sublevels |
| --- | --- | --- | --- |
| Resident, 12 million writes | 13.1 | 9.9 | 9.3 |
| Resident, 4.5 million writes, alternating | 12.3, 12.9 | | 6.9, 6.9 |
| A cache of 256 MiB | 69.2 | 20.4 | 17.5 |
| Its reads from Pebble for each write | 2.06 | 0.25 | 0.25 |

The changes within a column were not measured apart.

Seven nodes on 16 busy cores, one share, 2 million orders, one run each: 0.291 CPU s per 1,000 answered writes with a cache of 3 GiB, and 0.496 with
128 MiB. They answered 27,300 and 18,400 writes/s, so **these runs do not show a share with none refused**. In the second the prefetcher took 12% of the CPU,
and the loop's search for rows to prefetch 9%.

## Absent keys

| Option | Verdict |
| --- | --- |
| A bloom filter | It cannot delete, and seats come and go |
| Keep the evicted row's 8-byte index slot | 11 to 21 bytes a key at the index's load. With data four times the cache that is a third of the table or more |
| **A multiset of 40-bit fingerprints** | 4.7 to 6.3 bytes a key, and one more cache miss for an absent key |
| 128-bit fingerprints with a flag for "no deadline" | It would let `SET` and `DEL` skip their read, at four times the memory. A new order needs no read anyway |

Only the chosen one was built. Its hard part is removal. With 12 million fingerprints a new key matches one about once a second, and if its write
removed that fingerprint, an existing row would be reported as absent. So a fingerprint is removed only when the written key is known to be
in the store. Usually the prefetch has just proved that by caching the row; otherwise the writer reads Pebble. During a warm-up even that is not
enough, since the key may not have been counted yet, so nothing is removed. Surplus fingerprints cost only reads.

A cached row used to be dropped if any batch was applied during its read. That would now cost a second read, so the row is checked
against the bloom filters of the later runs instead. The same filters let point reads search the runs, which removed the memtable.

Counterexamples: a store that takes more than 20 s to read serves with every miss on disk until its warm-up ends. A `DEL` of old orders reads each
one, at 33 to 49 µs here.

## The loop and the disk

A proposal from a distant site can commit within the prefetcher's 10 ms, and the loop then read its rows itself. It now stays first in its keys' queues
until they arrive. Waiting without a bound would hide a slow disk from admission and end in a seal for a stall, so after 100 ms the loop reads as before.
A linearizable read needs no such wait, because its barrier takes a round trip.

## The expiry index

Its rows left the row table, since only scans read them. They remain in Pebble. The alternatives were judged by arithmetic:

| Option | Why not |
| --- | --- |
| An index only in memory, rebuilt at start | Its memory has no bound when most keys have a deadline and are evicted |
| Buckets by time, with no deletion when a deadline is cancelled | Each sold seat would be read again ten minutes later, from disk, and a key whose deadline is refreshed would leave a row for each write |
| Drop a set and a delete within one flush | Real holds outlast a flush. It is also unsafe: a deadline that moves away and back within a batch looks like a new row, whose delete would be lost |

## Compactions

A read costs about 0.35 µs for each sublevel. At a quarter of a read for each write, and an estimated 11 s to rewrite 12 million rows, the sum is least near 32 sublevels,
which replaced 16. With 12 million orders in 3 GiB, over 45 million writes, a write took 21.7 µs: 9.5 for reads, 4.7 for compactions, 2.4 for the table and 2.4 for flushes.
Disk use peaked at 5.5 GiB after the preload, and then stayed between 3.7 and 4.3 GiB. The process stayed at 3.8 GiB.

## Wrong guesses

- I expected large writes to remove most of the 26% that system calls took. `dd` costs 1.2 ns a byte in writes of 8 KB and 0.8 in writes of 512 KiB, so most is the
  page cache. Direct I/O costs 0.33, but compactions and misses would then read the device. It was not built.
- The first bound on fingerprints was half of the table's current limit. The token index lowers that limit to a quarter, which would have dropped them in any long run with a small cache.
