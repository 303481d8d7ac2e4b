# The memory of a replica that catches up, and of long values

## Problem

In [a run of 30 minutes](booking-measurements.md), two slow nodes installed five and seven snapshots and reached 8.2 GiB, mostly Go heap.
Separately, `TestBurstsOnManyEvictedValues` with 2,000 values exceeded its 500 MiB.

All runs below shared a 32-core machine at a load average of 20 to 150. Each is a single run.

## A lagging replica

Five nodes got the writes of one share. One was confined to a core with two busy loops for two minutes, and stood by.

| At the slow node | Before | After |
| --- | --- | --- |
| Most log held | 583 MiB | 102 MiB |
| Live heap in a profile after 60 to 80 s | 949 MiB | 472 MiB |
| Most resident memory, with a nearly empty cache | 3,524 MiB | 1,520 MiB |
| Snapshots | One failed, two installed | None |

The second run had a window of 6 MiB instead of the final 3, and a busier machine. It was still 13 s behind, and gaining, when the load ended.

There were three causes.

1. A replica acknowledged a message on receipt. Receiving is cheaper than executing, so it took in its peers' whole backlog. A pending proposal
   with its frame and key states is several times larger than an archived one, and the collector doubles that.
2. Peers kept the log for a snapshot's receiver only while it was connected. A slow node is often silent for 200 ms. The peers then held 7 to 14 MiB, and
   the snapshot was below their floor when it was installed. This probably explains the repeated snapshots of the long run.
3. The token index of a received snapshot, 1 GiB for an hour, was outside the cache. This follows from the code; the runs had few tokens.

| Option for the first | Verdict |
| --- | --- |
| Leave messages in the inbox while execution is paused | Not built. Headers wait too, so the peers seem silent |
| Ask for no proposal beyond the stable position plus a margin | Not built. A vote counts only once every proposal that it covers is held, so any fixed margin can deadlock |
| A heap limit derived from the cache | Not built. The memory is live, so the collector would only run continuously |
| **Delay acknowledgements while over 3 MiB from that peer is unexecuted and the replica was recently busy** | Chosen. It needs no new field, and an idle replica acknowledges everything |

With 8 million keys on three nodes, a wiped node then fetched one snapshot in 45 s under 4,000 to 13,000 answered writes/s. It stayed below 2.6 GiB, its peer below 2.9, and the digests were equal.
That run's checks were inconclusive: 17 audits or deletions got no answer within a minute. It was overloaded throughout, and had first starved that node for 140 s.

Counterexamples: a replica that waits for one slow link is not busy, so it still takes the other peers' backlog, up to their retention.
A voter never delays acknowledgements. Catching up with a full cache and an hour of tokens was not run.

## Long values

| Cause | Evidence | Change |
| --- | --- | --- |
| The log stays in memory until a store flush, which came only by time | Up to 345 MiB retained during the load, and 597 MiB resident after a restart | A flush also follows 40 MiB of payloads. After a restart: 335 to 433 MiB |
| With cgo, glibc keeps freed blocks of 1 MiB | 726 to 798 MiB after the rewrites | A fixed `M_MMAP_THRESHOLD`. Together with the first: 349 to 443 MiB |
| Token replies are held in their runs, in the manifest's rows and in a spill | 539 MiB after the `ONCE` phase, with 48 MiB live in runs and spill | Their bound shrinks with the cache |
| Each 2 MiB step of the warm-up read a block of every sublevel | 261 blocks for 40 rows. In one run it outlasted its 20 s, and nearly every later write got `-UNKNOWN` | A step has at least 32 rows |

`M_ARENA_MAX=1` was tried instead of the threshold, to avoid page faults. An idle node kept 225 MiB, against about 100.

After these changes the test still failed with 2,000 values. It asks for an idle machine, and those two runs had a load average of 50 to 90.

| Build | Most memory after a phase | Error replies |
| --- | --- | --- |
| With cgo, as `go test` and `make build` use by default | 486 MiB | `-OVERLOADED` or `-UNKNOWN` in every burst of writes |
| `CGO_ENABLED=0` | 591 MiB | `-OVERLOADED` in two bursts |

In the second, a profile had 107 MiB of Pebble's blocks, of which an iterator pins one for each sublevel, and 176 MiB of values and replies of reads.
The threshold probably costs time: a `DEL` of 1,023 values took 1.0 s without cgo and with one arena, and outlasted 2.5 s with the threshold.
It also did so in the one run before these changes.

## Sublevels and garbage

At a load average of about 120, a build without cgo reached 1,086 MiB. Heap profiles gave these causes.

| Cause | Evidence | Change |
| --- | --- | --- |
| A lookup's iterator read and held every version of a row | The first guess. By itself it left 995 MiB | `DB.Get` for long rows |
| A cache of 32 MiB ingested every 12 values, and a compaction holds a block of each sublevel | 73 MiB in one compaction, and later 172 MiB of blocks. Ingestions read 4.7 GiB for 2 GiB of rows | Runs may hold 64 of their longest value |
| `STALEGET` copied each value twice, and a rewrite read its row twice | 168 MiB of copies | Long rows are read one at a time; `Write.IsOverwrite` |
| The collector doubled all of that | Heap goals of 260 to 760 MiB, afterwards 130 to 250 | `GOGC` follows the cache and the scannable heap. It stays 100 below twice the cache |

The last three were measured only together. The writer also waits only for the ingestion in progress now, which the last three runs below include.

| Build and allocator | Load average | Most memory | `DEL` | Result |
| --- | --- | --- | --- | --- |
| **Without cgo** | 70 to 150 | 456 MiB | 0.9 s | Passed |
| `M_MMAP_THRESHOLD` | 80 | | | `-OVERLOADED` for a `SET` of the load, while another run's data was deleted |
| `M_MMAP_THRESHOLD` | 80 to 130 | 536 MiB | Over 2.5 s | Error replies in four bursts |
| One arena | 110 | | | `-OVERLOADED` for a `SET` of the load |
| One arena | 50 | 734 MiB | 1.3 s | One `-OVERLOADED` |
| **Four arenas, and `malloc_trim` each second** | 50 | 420 MiB | 0.9 s | Passed |

The cost of the last option under the booking load was not measured.

Counterexamples: a store that is 32 MiB behind refuses writes at once, even of clients that wait for their replies. That probably explains the refused `SET`s.
One write that outlasts 2.5 s on a starved machine fails the rest of its pipeline.
