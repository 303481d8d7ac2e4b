# The roofline of the full load

The on-sale is 150,000 writes/s and 400,000 reads/s on 7 x 5 nodes. One node therefore executes 30,000 writes/s, and answers 4,300 writes/s
and 11,400 reads/s. A write's arguments average about 170 bytes. Unit costs are those of the project's baseline measurements on virtual machines:
0.5 to 0.9 µs for a row in memory, 7 to 24 µs for a small TCP write and its read, and 20 to 30 µs for a thread's wake-up.

This was computed after the first optimizations, not before them. It guided the later ones.

## The least that is needed

| Resource | A write, over all replicas | A read | A node at the full load |
| --- | --- | --- | --- |
| Row operations | 7 reads, and 7 writes if it applies: 8 µs | 1: 0.7 µs | 0.04 core |
| Parsing, ordering and copying, at 1 µs for each pass | 1 parse, 1 encoding, 6 decodings, 7 log copies: 15 µs | 1 µs | 0.08 core |
| Client system calls | 2 if unpipelined: 12 µs; near 0 if pipelined | The same | 0.19 core unpipelined; 0.05 in the benchmark's batches of about four |
| Peer system calls | None of its own | None | About 3,000 a second, at one message a link every 2 to 5 ms: 0.02 core |
| Syncs | 2 in sequence, shared | None of its own | 500 a second; with their wake-ups and those of polls, 0.06 core |
| Disk bytes | 7 x 190 in the log, 7 x 90 flushed, 7 x 290 compacted | 0 | 17 MB/s; compaction 0.05 core |
| Wide-area bytes | 6 x 170 | 0 | 4.4 MB/s sent |

That is 0.30 core a node, or **0.07 CPU s per 1,000 writes**. About a quarter of it does not depend on the load, so twice the rates would give 0.06.
The aim of 0.06 is therefore at or below the roofline for this client behaviour on these machines.

Latency: the floor, plus half a flush interval and a sync at the origin and again at the acceptor, plus half a poll interval at each of three
receptions. With syncs of 0.6 ms that is 4 ms, or **1.03 floors**. Light loads measure 1.03 to 1.04.

## Where the rest goes

Profile of all 35 machines at the full load with 60 million keys, at 0.205 s per 1,000 writes (57872ab). Shares are of all CPU time.

| Part | Share | Against the roofline |
| --- | --- | --- |
| Execution of writes and reads, with replies | 24% | Cache misses. One lookup in a Go map took about 300 ns here |
| Client connections, routing and admission | 20% | System calls are a third of it |
| Flushes, votes and decisions | 10% | |
| Log writes and sends | 9% | Near it |
| Receiving messages | 6% | |
| Polling, and wake-ups of a second worker | 10% | The second worker's half is avoidable below 80% load |
| Compaction and the store's writer and flusher | 11% | Near it |
| Background digests | 3% | Since cut to a third of the rows |
| Garbage collection and the rest | 7% | |

The profile is flat: the largest leaves are system calls (23%), map probes (7%) and copying (4%). A write touches perhaps 25 cold cache lines at each replica,
because 100 ms pass between its arrival and its execution. The same code takes 0.13 s on one 32-core machine, so a third of the figure above belongs to
those machines, whose hosts are shared and whose traffic passes through software tunnels.

## What each change gained

| Change | Gain by itself | Entry |
| --- | --- | --- |
| A row table in memory instead of Pebble alone | See the entry | [memory-table.md](memory-table.md) |
| One event loop instead of goroutines | 0.6 to 0.3 core under light load | [wakeups.md](wakeups.md) |
| Aligned and paced compactions | p99 from up to 8.9 floors to 1.1; disk bytes a write from up to 3,500 to 650 | [compaction-pacing.md](compaction-pacing.md) |
| An archive without pointers | 0.72 to 0.41 GiB; the longest steps halved; no clear CPU gain | [proposal-archive.md](proposal-archive.md) |
| Waking a second worker at most once a poll | 0.205 to 0.185 s on 35 machines, one run each, together with a threshold of 80% for 70% | |
| No relays on jittery links | 1.4 to 1.6 copies to 1.17 on a saturated machine | [admission.md](admission.md) |
| Dormancy | An idle node from 5.6% to 2.3 to 2.8% of a core | [idle-cost.md](idle-cost.md) |
| Huge pages for the Go heap | 7 to 14% of a node's CPU | [huge-pages.md](huge-pages.md) |
| No `PROBE_RTT` of BBR | p99 on 35 machines from 1.99 to 1.38 floors | [congestion-control.md](congestion-control.md) |
| Overlapping the cache misses of a batch | 20% of a node's CPU with seven nodes, and 3% more from smaller changes; about 3% in all with 35 on one machine | [cache-misses.md](cache-misses.md) |
| Priority for replication; a first attempt at loading rows ahead | A loss; nothing | [admission.md](admission.md) |

## Not tried

`io_uring` would remove system calls, but not the kernel's work for each packet, which is most of their time.
