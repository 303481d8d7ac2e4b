# Prefetch bursts, and other changes to today's layers

## Problem

The [version table](version-table.md) was removed, so the CPU of execution and storage had to fall in the present layers. They took 42% of a node under `booking.json`.
The profile was flat, apart from prefetch instructions and the loads after them, which took a tenth of the node and about 200 ns a lookup.
[Independent misses](cache-misses.md) should take 10 to 18 ns.

## Cause

A test in C prefetched random lines of 1 GiB of huge pages in a virtual machine, with 105 ns of arithmetic for each. The lines were read 64 prefetches later.

| Prefetches in a row | 1 | 4 | 16 | 64, and read at once |
| --- | --- | --- | --- | --- |
| Added ns for each | 69 | 29 | 6 | 14 |

With 128 MiB, single prefetches added under 10 ns. So I infer that a prefetch which misses the TLB does not retire before its page walk ends, and that the host's pages are small.
The walks then overlap only within the reorder buffer. The store had two hashes, a probe with an unpredictable branch and a call into assembly between two prefetches.
`cacheline.Burst` collects the addresses, and prefetches them in a loop of five instructions. Three adjacent lines cost no more than one.

## Each change

The *replay* executes a node's recorded trace on its store: 1.2 million writes of `booking.json` with their reads, sweeps and checkpoints, on 5.3 million keys and a cache that evicts.
It overwrites 1 MiB between batches, as the rest of a node would. Two builds ran at once, one run each, with equal replies. The machine was busy, and its cores differ by up to 20%,
so the figures for single functions are the more reliable. The *node* figures are from two followers of one cluster of three sites, at 21,000 writes/s.

| Change | Measured in | Before, after |
| --- | --- | --- |
| Bursts in the row table and the token index; one hash of a fingerprint for each lookup | Replay | 13.8, 13.3 µs a write. Lookups fell from 8.5 to 5.4% |
| With that: bursts for the directory, the pages, the tokens' shards and the journal; a row that execution found absent skips the writer's search for a fingerprint or a token; the token bound stays decoded (9b6b7b96) | Replay | 12.8, 11.1 µs. The writer and the flush 5.6, 4.7 |
| The fingerprints of arriving proposals are prefetched together | Node | 3.0, 1.9% |
| Varints of four to eight bytes are written without a loop | Replay | Encoding records 246, 198 ns |
| The writer keeps the slot that its prefetch found, unless the page has shifted; with the dropped prefetch of appends | Replay | `applyWrite` 626, 521 ns |
| `KeyProbe` skips a dry run if no key has expiring refunds | Node | Early dry runs 1.75, 0.98 µs |
| Bursts for key queues, also of a replica's own proposals | Node | `Enqueue` and its prefetch 1.00, 0.94 µs |
| A counting filter before the watched keys | Node | 1.0, 0.7% with 1,024 counters, which thousands of keys filled. It now has 32,768 |
| The token index is rebuilt at a quarter of stale entries, not a sixteenth | Arithmetic | A quarter of the rebuilds once tokens last over two minutes. At 20 s they took 0.28 µs |

RESULTS

## Without gain

- **Prefetching ahead of appends** to layers in memory and to the journal: 438 against 454 ns, and 492 against 489.
- **Groups of 8, 32 or 64 payloads** instead of 16 took the same time within 2%.
- **A second executor** was not built. After decoding, no function of the executor has 1.5% of the replay, and the change feed and the verdicts would each need their hooks twice.

## Restart

With its files in the page cache, opening 11 million keys takes about 5 CPU seconds: a third each for reading, for the table's only writer, and for populating memory.
Memory that the virtual machine has not touched before doubles that.

8e7c14f0 gave the oldest layer a filter, and started the replica after 1.5 s. 468fb82f removes it. Until the warm-up ended, each key passed through the prefetcher and the filters of all layers,
at 20 to 25 µs a write instead of 5, and slowed the warm-up. On four cores, in two alternating runs:

| Seconds | Opened | 200,000 writes replayed |
| --- | --- | --- |
| Starts during the warm-up | 1.5, 1.5 | 6.0, 4.7 |
| Waits for it | 3.2, 2.5 | 4.2, 3.6 |

A log after a crash has up to that many writes, and a replica that returns under load must execute far faster than the load. So only an idle cluster would have gained.

## What remains

REMAINS
