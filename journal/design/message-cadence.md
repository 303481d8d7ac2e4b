# Message cadence

## Problem

At scale 0.05, 35 nodes used 20 of 32 cores, nearly all of it fixed cost: 500 flushes a second, each with six
messages out and six in. Queueing for a core raised cold writes from 1.03 floors (7 nodes) to 1.06 or more.

## Options

A site that commits on any majority waits for exactly one peer. On ring7 that makes about a quarter of the 42 directed links
critical. The rest can carry a message every 5 ms without delaying a cold write. Each replica finds its critical
peers from the lowest recent lateness, and tells them in its header, so the set follows failures and new delays.
I used the lowest because one scheduling delay would reorder the peers by the highest for a whole second.

Ring7, 7 x 5 nodes, the on-sale at scale 0.05, 12 s, alternating, on a 32-core machine. The second column also has
the read ceiling and a cheaper test for exclusion (d89624f). `witness` keeps every link critical, so its rows show
what those two gain without the cadence.

| | Every flush (dafa9f7) | Cadence (76bc5a1) |
| --- | --- | --- |
| `auto`: CPU s per 1,000 writes | 2.70, 2.77, 2.77 | 2.52, 2.51, 2.48 |
| `auto`: cold writes, mean floors | 1.073, 1.061, 1.057 | 1.061, 1.055, 1.052 |
| `witness`: CPU | 2.72, 2.86, 2.82 | 2.82, 2.80, 2.81 |
| `witness`: cold writes | 1.147, 1.122, 1.115 | 1.120, 1.113, 1.115 |

## Choice

Kept, for 9% of the CPU. I had expected 25%, since it halves the messages. The cost was in thread wake-ups more than
in messages; see `wakeups.md`. A key with 64 or more pending proposals made all links critical again, because each
of its writes waits for the news of another site's commit, over two hops that may both be slow links.

## Deriving the cadence from slack

Two faults remained. Any proposal made every replica flush, although only one peer's vote is awaited. And the hottest show of the booking workload has
over 64 pending proposals, so at one share every link carried every flush.

Each replica now computes, from the scheme and all reported transits, how late each kind of fact may be on each of its links.
`BenchmarkCadence` in `internal/sim` gives the flushes and messages of a replica a second, and the mean / p99 floors, in simulated time:

| Rule | 30 writes/s | 300 | 3,000 | 30,000 |
| --- | --- | --- | --- | --- |
| Before | 239, 1,132; 1.012 / 1.04 | 449, 1,460; 1.018 / 1.04 | 500, 1,571; 1.028 / 1.22 | 500, 2,875; 1.051 / 1.29 |
| Slack of direct paths; 5 ms during conflicts | 205, 629; 1.011 / 1.04 | 318, 1,047; 1.015 / 1.05 | 496, 1,542; 1.028 / 1.25 | 500, 1,561; 1.056 / 1.33 |
| Closes apart from requests; every flush on each site's slowest conflict path | 162, 481; 1.009 / 1.04 | 315, 1,283; 1.015 / 1.05 | 496, 2,107; 1.028 / 1.20 | 500, 2,134; 1.052 / 1.29 |
| Every flush only on the slowest conflict paths of all (48917b3, chosen) | 164, 503; 1.010 / 1.04 | 314, 1,106; 1.014 / 1.04 | 496, 1,726; 1.029 / 1.23 | 500, 1,750; 1.056 / 1.29 |
| The same without the 5 ms limit during conflicts (6bec094, removed in 340e600) | 167, 499; 1.010 / 1.04 | 316, 881; 1.016 / 1.08 | 495, 1,538; 1.031 / 1.24 | 500, 1,558; 1.059 / 1.30 |

The last row is on a later base, where the chosen rule has 1.052 / 1.28. At 3,000 writes/s the chosen rule sends 10% more messages than the old one.
A slack relative to each site's own commit changed nothing during conflicts. The limit in the test of the rates rose from 550 to 600 messages
before it was merged, when links that carry a relay lost their slack and the rate became 553.

`transport` also reuses a socket's state while the bytes since its last sample cannot form a queue (55bcfea). Its two system calls for each message were 3% of a lightly loaded node.

Seven processes ran the booking workload for 12 s, both builds at once, at load averages of 50 to 85:

| Writes/s | CPU s before 48917b3 | At 9d5dde7, with other changes too |
| --- | --- | --- |
| 30 | 13.5, 13.9, 12.8 | 11.9, 11.9, 11.3 |
| 300 | 15.5, 16.5, 14.1 | 14.3, 15.1, 13.6 |

I had expected 40%. These scales have few shows, so conflicts are probably frequent. The on-sale at 30 writes/s had 147 flushes and 468 messages a second,
and took 16.8 CPU s against 22.9 in one pair, or 0.12 of a core a node.

The first version recomputed the slack at each urgent flush. Under load a finished request made nearly every flush urgent, which added 1,000 allocations to each round of the replica's benchmark.

An origin's own closes and replies to barriers need no sync, which would remove most of the remaining syncs of a nearly idle replica. That was not built: `io_submit` is 12% of its profile.
