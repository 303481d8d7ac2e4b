# Reads of rows that are only on disk

## Problem

With data at ten times the cache and no room in the page cache, one connection of random `GET`s stopped the holds of every site, although those need no disk.
One goroutine read one row at a time, at 3,000 to 12,000 a second. A linearizable read did not wait for it: the [first design](evicted-rows.md) took
the barrier's round trip to be enough. So the loop read the rows itself, stalled, and lost its vote. The reads then moved to the next site.

## Method

Three sites on one busy machine, 1.5 million keys of 200 bytes, a cache of 32 MiB, and the row files dropped from the page cache every 100 ms.
Each site sends 1,000 holds a second on new seats, and one site also sends random `GET`s. Each row is one run of 15 or 20 s.
The disk did 12,000 direct reads a second at depth 1, and 120,000 at depth 32.

| Offered reads | Change, cumulative | Answered a second | Holds granted at the reader's site | New epochs |
| --- | --- | --- | --- | --- |
| 20,000, one connection | 06045ccd | 6,700 | 83% | 20 |
| | Read-ahead | 19,900 | 100% | 0 |
| 80,000, 16 connections | 06045ccd | 5,500 | 7% | 15 |
| | Read-ahead | 38,200 | 74% | 1 |
| | Reads wait; the excess is refused; the new admission window | 22,600 to 35,500 | 76, 94 and 96% | 0 |
| | That refusal starts no throttle | 34,800 | 100% | 0 |
| | Two readers, with four processors | 57,300 | 100% | 0 |

The first four rows had three or four cores for all, the last two had eight, and the fifth had both.

## Decisions

- **Read-ahead instead of 32 goroutines.** `GetMany` calls `readahead` for the block of the row 64 keys ahead, in the newest layer whose filter matches. One thread thus keeps
  64 reads in flight, and neighboring keys still share a block. Goroutines that block in `pread` each need a thread, and hold a processor until the runtime takes it back.
  They were not built. The price is a further system call for a row that is in the page cache.
- **A read waits for its rows, without a timeout of its own.** A proposal still reads on the loop after 100 ms, since others wait behind it and a dead disk must show as a slow
  replica. The prefetcher wakes the loop. While batches follow each other no step may ask the state machine, so the end of each batch asks for the waiting reads.
- **The excess is refused at admission,** once more than 256 rows have waited 25 ms. Proposals share the queue, and get their rows in time because it is short.
  The count keeps a thread that is late, or one large `MGET`, from causing refusals.
- **That refusal has its own reason.** As an ordinary `-OVERLOADED` it started the router's throttle, which refused 4 to 24% of the holds.
- **A large batch gets several readers,** up to half of the processors. Submitting a read took 12 µs in this virtual machine, and the rest 8.

## Two changes for the steady state

With 12 million keys of the hold workload the default cache evicts, and the search of the fingerprints in `NeedsPrefetch` then costs 0.9 µs a write in cache misses.
Asking first about all keys of a received run, so that those overlap, gained nothing at three sites (1.22 s of a profile beside 1.27): most calls are for single reads and the site's own writes.
It was dropped. Prefetching a shard of the token index before its lock took the index's lookups from 1.11 s to 0.67 s in the same run, or 0.3 µs a write, and was kept.

## What remains

- `STALEGET`, `SCAN`, a collection's pages that the page prefetcher has missed, and a command's rows beyond 8 MiB are still read on the loop. A stale read could wait in
  the queue of large ones, with a ticket, as a linearizable read does in the replica.
- Tokens in files are read one at a time.
- The rate is 48% of the disk's, and is bounded by processor time. `io_uring` could submit a batch with one system call.
- Before the upgrade is finalized, the refusal is the ordinary one, and starts the throttle.
