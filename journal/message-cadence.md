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
in messages; see `wakeups.md`. A key with 64 or more pending proposals makes all links critical again, because each
of its writes waits for the news of another site's commit, over two hops that may both be slow links.
