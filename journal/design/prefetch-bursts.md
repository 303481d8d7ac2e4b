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

## Together

Beside bce75fd3 on three sites, a follower took 0.92 of the CPU: the writer 0.76, lookups 0.66, the loop 0.94 and execution 0.97.

Beside 06045ccd, 76b91840 ran once on an idle 32-core machine: seven sites with ring7's delays, three nodes of each build and a coordinator of 06045ccd, 12 million keys,
tokens for 40 s, and one share. The figures include the batching interval, which also saves the old nodes messages.

| | 06045ccd | 76b91840 | Ratio | Target |
| --- | --- | --- | --- | --- |
| `booking.json`, cores a node | 1.48 to 1.50 | 1.25 to 1.27 | 0.84 | 0.7, missed |
| Seat holds, cores a node | 0.96 to 1.04 | 0.80 to 0.82 | 0.82 | 0.65, missed |
| Peak memory, MiB | 3,713 to 3,749 | 3,714 to 3,756 | 1.00 | At most 1.15 |
| From `kill -9` of all nodes until each listens, s | 4.5 to 4.7 | 3.9 to 4.1 | 0.87 | 3 s, missed |

All seven served after 7.5 s. That run ended before `verify` did. Three sites, one of them 06045ccd, had equal digests after `booking.json` with evictions and a `kill -9` under load.
Fourteen power losses of three nodes under load, some within a flush and two after a failed sync, lost no acknowledged write and left equal digests.

**The peaks of 200,000 writes/s, and 150,000 on one show, are not shown.** One run of 76b91840 and the larger filter, on another such machine, answered 25,000 of 150,000 writes a second,
and 33,000 on one show. Each node used 1 to 1.8 cores, and refused the rest. No other build ran beside it. The machine was slow, since one share took 1.32 floors there, and the run preceded
the window's tolerance of bursts (0235f5ef). I did not find the cause. In the replay the executor takes 5 µs a write of `booking.json`, which bounds one partition near 200,000 before its reads.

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

No item is large. On an idle 32-core machine, a follower with 12 million keys under `booking.json` spent 23.5% in decoding, lookups and execution, 22% on the loop, which includes a part of those,
21% on clients' connections, 10.5% in the writer, 8% in flushes and merges, and 7% in the runtime's scheduler. The same executor takes about half as long in the replay,
where it stays on one core. To reach 0.7 from 0.84 with execution and storage alone, they would have to lose another two fifths.

| Item | Share of a node | Idea |
| --- | --- | --- |
| New pages for row files | 3 to 4% on machines whose hosts take back free memory: a new file is written at 0.3 GB/s there, and an overwritten one at 7.2 | Keep unused files up to an eighth of the store. Let `createFile` take one with `ReuseForWrite`, and truncate it at the end; the random checksum seed already rejects old content. `vfs.File` cannot truncate, and a copy by hard links would be overwritten. The development machine does not show the cost, so measure there |
| The lookups of an early dry run, which are serial | 0.7% with seven sites | Probe the writes of one socket read together |
| The sweep | 6% of the coordinator, of which 1.8 are the pass for repairs | Record in the header that a store needs no repair. Each scan also seeks in about 200 layers in memory |
| An insertion into the queue of one hot key | Not measured | It shifts every later proposal. Merge a message's proposals in one pass |
| A restart | 4 s, and then the log | The table has one writer. Divide its pages and segments among the readers, by the first bits of the hash |
