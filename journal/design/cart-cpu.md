# The CPU of a cart

## Problem

[On 35 machines](../reviews/write-phases-at-full-size.md), a tenth of carts raised the CPU of every write at a replica from 38 to 55 µs, although carts are under a twentieth of the writes.
The targets were under four writes for a cart, and a peak with a tenth of carts of 0.85 of that with none.

## Method

Three sites of five nodes, 120 ms apart, `booking.json` at the owners, and `perf record -g` of all nodes for 7 s. A table is the difference between a run with `--cart-share 0.1` and one without.
Each case is one run. A site originates a third of the carts here, and a seventh on ring7, so the origin's rows count less there. Latencies are mean / p99 in floors.

## Where it went

At bce75fd3, at `--scale 0.4`, on a machine so busy that the nodes stalled. A piece took about 100 µs, and 72 allocations.

| Part | Share of the difference, % |
| --- | --- |
| Forecasts: the task, and collecting its proposals | 16 |
| The origin: routing, forwarding and dry runs | 15 |
| Sending exchange messages | 14 |
| Receiving them | 13 |
| The map of the keys behind unsynced inputs (X25), which every write searched | 10 |
| Executing pieces | 8 |
| Decoding, mostly of the partners' instructions | 7 |
| Garbage collection | 4 |
| The search for late inputs; each write's search for a backlog; waiting reads | 3 each |

I had expected more flushes, wake-ups and interrupted batches. A node had 1,700 voluntary context switches a second with carts and 1,731 without, and fewer syncs: 98 against 171, because it batches more.
It does send more packets. On an idle 32-core machine at `--scale 0.8`, all processes sent 303,000 TCP segments a second against 211,000, which is 6,100 more for each node.

## Changes

The gains are the rows of the profile, since each is below the difference between two runs.

| Change | Commit | By itself |
| --- | --- | --- |
| X25 uses a direct-mapped table without deletions. A collision only makes a reply wait for the next sync | d83424db | From 10% of the difference to 1 or 2% |
| No search for a key's backlog while the stable position is recent | 32cfcd95 | From 3% to under 1% |
| A proposal has only its participant's instructions, and the assembler's the digest of the whole program | 449035fc | With stalls, the executor's decoding fell from 606 samples to 209. The router encodes the parts, for 200 samples, so three sites gain half of that, and seven by estimate four fifths |
| A dozen fewer allocations for each piece; the router groups the keys without a map | 2dc9d1a0 | Not measured by itself |
| The origin probes the keys of a separable piece instead of a dry run | 2aa6b6ba | Not measured by itself |

The router sends each participant its own program and the whole one, because only the replicas' offers show whether the attempt exchanges rows. The origin then cuts the whole one off.
It keeps both in a payload above 16 KiB, whose proposal refers to a transfer that has already started.

The first three together, on an idle 32-core machine at `--scale 0.8`: 120,000 writes a second, and about 2,800 pieces at a replica. `perf` ran in all of them.

| Case | CPU s for 1,000 writes | Floors | Refused |
| --- | --- | --- | --- |
| No carts, before and after | 0.130, 0.122 | 1.15 / 1.28, 1.14 / 1.25 | None |
| Carts, before | 0.193 | 2.02 / 3.49 | 610,130 |
| Carts, after | 0.167 | 1.31 / 1.77 | 172 |
| One node of each site stalled for a fifth of the time; no carts | 0.137 | 1.28 / 2.18 | None |
| With carts, before; that run lost much time to its host | 0.180 | 2.10 / 4.67 | 126,428 |
| With carts, after | 0.168 | 1.58 / 2.69 | 467 |

## Failed: exchange messages with the flush

72f15a04 sends offers and inputs once a batching interval instead of in each step, and b59722e8 removes it.

| Case | Each step | With the flush |
| --- | --- | --- |
| CPU s for 1,000 writes; with stalls | 0.167; 0.168 | 0.168; 0.170 |
| Floors; with stalls | 1.31 / 1.77; 1.58 / 2.69 | 1.37 / 1.80; 1.69 / 2.97 |
| Segments a second; with stalls | 303,000; 312,000 | 283,000; 281,000 |

The kernel's time fell by a tenth, and the nodes' own rose by as much: pieces wait longer, so more of them are forecast. Half the interval, at one site of a mixed cluster, showed no difference from none.
It may still pay on machines whose packets pass through a tunnel.

## The targets

**The peak.** The generator of seat holds offered 90,000 writes a second to 3 sites of 3 nodes, on 6 cores of that machine. One run of 20 s each, of which the last 10 count.

| Build | Answered a second, no carts | A tenth of carts | Ratio |
| --- | --- | --- | --- |
| 06045ccd | 89,400 | 64,300 | 0.72 |
| With the first four changes | 77,700 | 66,000 | 0.85 |

**That ratio does not show the target as met.** It rose mainly because the case without carts fell, for a reason that I did not find. Against the release's 89,400, which may be below its peak, it is 0.74.

**A cart's cost is missed.** Carts are 4.6% of the writes, and add 27 to 37% of CPU, so a cart takes seven to nine writes.

- **Its own work is over three.** With one node a site, where a cart is an ordinary proposal, the same carts add 10%. A cart has two or three holds, and the workload confirms no more of them, so the others expire.
  The target thus leaves under one write for two or three proposals and their exchange.
- **All code slows down on a busier machine.** Parsing, the store's writer and the sending of replies all took more samples with carts. I infer shared cores and caches, but the machine has no counters to show it.
- **The rest is flat.** Of the 8,220 samples that remained in a later run, in which the host took much time:

| Part | % |
| --- | --- |
| Blocking system calls, which grew only in the runs with much stolen time | 20 |
| Forecasts | 16 |
| Exchange messages: sending, receiving and the search for late inputs | 21 |
| Executing and decoding pieces | 8 |
| Finishing pieces, and the other work of building and ending batches | 13 |
| The origin: forwarding, dry runs and assignment | 9 |

On the 35 machines, after the first three changes, a write took 50 µs with carts and 38 without. Sending and receiving exchange messages took 2.9% of a node, executing pieces 2.1%, receiving forwarded ones 1.9%, and the forecasts' tasks 1.4%.

## Tests that changed

`TestRuleX25OnlyProposalsBehindAnUnsyncedSubtransactionRequireItsInput` no longer checks that the deleted map is empty after a sync, since the table has a fixed size. It checks collisions instead, with a new mutation.
The harness of package `command` executes each piece as `TrimPiece` leaves it.

## What remains

| Cost | Next step |
| --- | --- |
| Forecasts and messages grow with the time that pieces wait | See [verdicts](verdicts.md) |
| A piece that leads its queues before its partners' verdicts arrive is decoded and evaluated twice | Keep its modifications until then. Only their deadlines depend on the merged time. At most 3% of the difference |
| An input names its keys, which only a salvage reads | Keep the names in the own row, and omit them from messages and the log |
| Each piece writes and later deletes a row | By count that is a sixth of the rows that a cart adds. One row for each checkpoint would need a new lookup for queries, cuts and salvage |
