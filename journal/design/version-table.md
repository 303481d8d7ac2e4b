# The version table

**Built, measured in real nodes, and removed.** It saves 2.9 µs a write where 3.5 were required, and it raises the p99 latency by 15%.
The package came in 5aa7b03e, the whole engine is 7c8e51f7, and 5c96f566 removes it. To run it, build 7c8e51f7 with `-tags versiontable`.

## Problem

A row that a command writes is copied into the journal, sorted with its batch, written to the row table, copied into a layer in memory,
and merged with about a hundred such layers at the flush. No step costs more than 2.7 µs a write, and two attempts that each replaced one
([rows in place](in-place-rows.md), [sorted layers](sorted-layers.md)) gained 15%. A prototype that replaced all of them with one table
replayed a booking trace at 0.67 to 0.71 of the cost. It had no concurrent readers, a fixed index, no epochs, and never ran in a node.

Four conditions were set before the work began. All had to hold.

## Result

| Condition | Required | Measured | |
| --- | --- | --- | --- |
| CPU for a write, beside a 06045ccd node | 3.5 µs less | **2.9 less**: 34.4 and 35.0, beside 37.5 and 37.7 | Missed |
| Replay | 0.75 of 06045ccd | **0.87**: 17.0 and 17.3 µs, beside 19.8 and 19.9. On a busy machine 0.81 | Missed |
| Digests | Equal, also after `kill -9` | Equal in every run, and after two kills of its first version under load | Held |
| Memory | At most 15% more | 5% more: 3,817 and 3,856 MiB, beside 3,631 and 3,659 | Held |
| p99 of writes at the node's site | At most 5% more | **15% more**: 1.39 and 1.43 floors, beside 1.22. The means are equal | Missed |

**The cluster** ran once, on an idle 32-core machine: seven sites 100 ms apart, three of 06045ccd (one coordinates, and is omitted above), two with the table,
and two of the table's commit with the present store, which took 37.4 and 37.5 µs. It had 30,000 writes and 80,000 reads a second of the hold workload,
14.8 million keys, holds of 20 s, tokens of 40 s and a cache of 3 GiB, so every node evicted. The figures are the process's CPU time over 60 s, after 50 s of
warm-up. No table node coordinated; that would sort each batch once more for the sweep. Three nodes on four busy cores gave 27.5 beside 29.1.

**The replay** is `BenchmarkReplayTrace` of 7c8e51f7, side by side: 4.5 million writes out of order on 5.7 million resident keys. It overlapped the cluster's preload.

Where the cluster's time went, in µs a write, from profiles of the same run:

| | Present store | Table |
| --- | --- | --- |
| Writer: sort, row table, tokens, layer in memory | 4.5 | Under 0.2 |
| Decoding and lookups ahead | 4.0 | 3.2 |
| Execution | 3.7 | 4.7 |
| Flush | 1.8 | 2.2, with the sort and the tokens |
| Cleaning and eviction | In the writer | 0.8 |
| Together | 14.0 | 11.0 |

## Design

- **A write** appends a version to a segment outside the heap, updates one slot, and records a change of 24 bytes. Only a flush or a scan sorts the changes.
- **A version** has a header of 8 bytes. Its position and its predecessor's address follow the value, and the cleaner drops them. The prototype's header of
  24 bytes would have cost 220 MB.
- **Readers take no lock.** A bucket is a cache line of seven slots and an overflow count, so a slot never moves and no sequence number for each page is needed.
  A search that misses is repeated after any split. Two counters give a grace period before a segment is reused.
- **One mutex** serializes the changes of the index, so cleaning, the warm-up and cached reads run beside execution.
- **A row from the files** is cached only if no flush has finished since its read began.
- **A view** pins the segments whose positions overlap its batches, and nothing later.
- **Appends to a long value** share one array in the heap until the cleaner joins it.

It has 3,200 lines, and served every caller with the same files. A model test passed 600 seeds, a stress test passed a million writes and the race detector, and 24 mutations
each failed a test, two of them by a segmentation fault. The short tests of `partition` and `backup` passed. Fourteen tests of `statemachine` that inspect the
overlay or the sizes of token files did not. The simulations and the fault tests were not run on it.

## Each step

The replay's ratio, on a busy machine, one run each. Differences of 0.03 are noise.

| Step | Ratio | Note |
| --- | --- | --- |
| The prototype, beside both | 0.68 | |
| The first complete table | 0.87 | |
| A flag on replaced versions, a separate index for tokens, 20% dead bytes instead of 11% | 0.86, 0.85 | The cleaner fell from 1.0 to 0.7 µs |
| Prefetching the rows of a payload that the lookahead has skipped; values returned in registers | 0.81 | Lookups fell by 0.45 µs. The first part is not specific to the table |
| Not searching the token table for a token that execution found absent; prefetching whole rows in the flush | 0.87 on the idle machine | Not measured apart |

In the node, the first table gained 1.1 µs. Each absent key searched the fingerprints of evicted rows twice, without a prefetch. A Bloom filter of 45 bits in each
bucket removed those searches, and a slot count in the directory removed two cache misses of each insertion.

## What stands in the way

- **The prototype's gain was partly the absence of what a node needs.** Beside it the table at 0.85 spent, in µs a write: 0.6 more in lookups (the directory, the
  overflow buckets), 0.5 in writes (the mutex, atomic stores, the accounting), and 0.3 each in prefetches, cleaning and sorting. No one of them closes the gap.
- **Cache misses remain.** Prefetch instructions took 8 to 9% of a node with either store, which need about as many: a bucket and a row for each key, and the same again to
  clean. The table removes copies, which are cheap.
- **The executor gains nothing.** Its part, which bounds one partition's rate, took 7.9 µs against 7.7, because the index's update moved there from the writer.
- **The p99 was not diagnosed.** The candidates are the cleaner, which holds the mutex for about half of a burst after each flush, and the executor's own
  splits and population of huge pages.

## Wrong guesses

- That the steady state is resident. With 12 million keys of this workload the default cache evicts, and no prototype had run that in a node.
- That concurrent readers were the risk. They passed their first test, and were a small part of the cost.
- That the replay predicts the node. Its sweeps overflow the lookahead, and it has no dry runs and few reads.

## What was kept

- [Reads from disk at a depth of 64](cold-reads.md), and the packages `offheap`, `spinlock` and `fingerprint`.
- **`OpenView`** replaces five methods of the state machine and three of the partition. Listings, backups, slot migrations, digests, salvages and transfers
  already read one type, `Snapshot`, so that was all that they repeated; the other files of "snapshot readers" are leases, cuts and streams, which any view needs.
  `STALEGET` does not use it: a snapshot reads the layers, at 6 µs a row from the page cache, and `STALEGET` reads the row table.

## If it is tried again

Revert 5c96f566. First find the p99 with a histogram of the executor's wait for the mutex. Then try, in this order: one hold of the mutex for all writes of a proposal,
with the slots that its reads found; dropping the tokens' index whole after a flush; and a flat index that is sized from the cache. By the profiles these
are worth about 1 µs together, which would meet the first condition but not the second. It needs more than that to pay for replacing a tested engine.

The restart still waits for the warm-up, 7 to 17 s with 12 million keys. Opening without it takes 0.8 s, but each absent key would then read the oldest
layer, which has no filter. Write that filter first, as the loader of a snapshot builds one in memory.
