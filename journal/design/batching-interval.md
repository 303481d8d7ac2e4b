# The batching interval

## Problem

Two fifths of a write's CPU at one share did not depend on the number of writes: about 0.27 of a core for flushes, messages and polls.
The rule of `processor-contention.md` batched only while wake-ups waited for a processor, and never on a node above 0.75 of a core.
So 35 nodes with the full load on 32 cores, which need it most, flushed every 2 ms, and collapsed.

A pair such as 1.08 / 1.34 is the mean / p99 of writes in floors. The load is open loop: holds, confirmations and order records, with 2.7 reads a write.
*Side by side* means variants at different sites of one cluster, on a machine with a load average of 25 to 45. Differences below 3% are noise there.

## What an interval gains

Seven sites at one share, side by side, one run. The intervals are for a round trip of 124 ms.

| Flush; idle poll | Cores a node | Switches/s |
| --- | --- | --- |
| 2 ms; 0.5 ms | 0.706 | 2,380 |
| 4 ms; 1.5 ms | 0.620 | 1,620 |
| 4 ms; 1.5 ms, also while fibers are runnable | 0.639 | 1,940 |
| 4 ms; 2 ms, likewise | 0.621 | 1,740 |
| 8 ms; 3.5 ms | 0.591 | 1,560 |
| 8 ms; 4 ms, also while fibers are runnable | 0.594 | 1,610 |

I expected the polls of a busy scheduler, every 0.5 ms, to undo the batching. Omitting them gained nothing here, and 2% with five nodes a site, so they stay.

## The rule

One measure replaces the wake-up delay and the process's CPU time: the *busy share*, in which a fiber runs or waits for a processor. Load, contention and stolen time all raise it.

    interval = min(round trip to a majority / 12, 12.5 ms) x f(busy share), and at most the time of 400 operations

- The round trip makes the price the same in floors on any topology, and nothing without delays.
- f rises linearly from 0 at 0.55 to 1 at 0.9. So a node with spare capacity stays near `status_interval`. The share is smoothed over 250 ms, because batching lowers it.
- Beyond 400 operations the fixed cost is about a tenth. I first bounded the interval by 8 ms of CPU instead. That shortens it on a slow machine, which needs it most.

I tried two powers for f first. On an idle 32-core machine, one run each; the last column is from a second such machine, whose host disturbed it:

| Case | 06045ccd | Exponent 1.5, 8 ms of CPU | Exponent 2, 400 operations |
| --- | --- | --- | --- |
| One share | 1.086 / 1.34; 0.201 CPU s for 1,000 writes | 1.108 / 1.36; 0.139 | 1.099 / 1.35; 0.148 |
| 200 writes/s a site | | 1.035 / 1.06 | |
| Four shares on one show | 1.34 to 1.36 / 1.58 to 1.64, earlier | 1.40 / 1.70, and 27,850 refused | 1.344 / 1.60 |
| 35 nodes, the full load | 22.6 / 30; 0.270; 2.2 million refused | 1.73 / 3.42; 0.155; 81,000 refused | 8.2 / 18; 0.192; 1.5 million refused, with 4% stolen |

Exponent 2 with the changes below and those of `request-path-cpu.md`, alternately with 06045ccd on a third such machine:

| Case | 06045ccd | Exponent 2 |
| --- | --- | --- |
| One share: CPU s | 0.201, 0.171, 0.201 | 0.150, 0.155, 0.159 |
| Floors | 1.084, 1.078, 1.085 / 1.33 to 1.34 | 1.101, 1.107, 1.110 / 1.36 to 1.37 |
| `booking.json` at one share, 100,000 keys, 12 s: CPU s | 0.251, 0.290 | 0.213, 0.196 |
| Floors | 1.146, 1.146 / 1.39 to 1.40 | 1.192, 1.183 / 1.44 to 1.46 |
| 35 nodes, the full load | | 9.7 / 22; 0.216; 2.1 million refused |

That is 0.75 to 0.9 of the CPU, but 0.017 to 0.029 floors at one share, where 0.015 were allowed. A power is too high for a node with spare capacity, and too low for a nearly saturated one. Hence the ramp.
**The ramp has not been timed on an idle machine.** From the busy share of about 0.63 at one share I estimate an interval of 2.8 ms, 0.01 floors, and 0.85 to 0.9 of the CPU.

**The targets of 0.65 and 0.7 of the CPU are missed.** An interval that adds 0.015 floors saves about a tenth, and the rest of the profile is flat.
**So is that of 35 nodes.** At 0.155 CPU s they need 23 cores, and the generator about 5 more. One run of four stayed up; in the others the backlog of the first seconds never cleared.
All four had the flow control of 06045ccd.

## Beside it

| Change | By itself |
| --- | --- |
| The sweep proposes in groups 8 ms apart (e0f02bed) | 1.2 µs a write at the coordinator, in a prototype |
| The router sends twice in the interval, not each millisecond (5c89e485) | Five nodes a site, side by side: 10,300 segments/s inside a site, against 14,800, and 16,500 for 06045ccd. 1% of the CPU |
| A second thread is woken, and a batch offloaded, only at half an interval of work | 1 to 4% of the CPU and a tenth of the switches, side by side. On the idle machine it was worse in both of two pairs (1.114 against 1.099 at one share), although the host disturbed those. Dropped |
| Polls stay at 0.5 ms, for the exchanges of carts | 35 nodes, half the load, a tenth of carts: 1.317 / 1.74 and 0.288, against 1.331 / 1.78 and 0.275. Dropped |

Pure acknowledgements are under 1% of the segments between sites, and a tenth inside one, so I did not try to suppress them.

## A trickle of writes

`measureCadence` in `internal/testing/sim`, on ring7, with two reads a write: the flushes, messages and syncs of a replica a second, and the floors.

| Rule | 0.3 writes/s | 1 | 3 | 30 |
| --- | --- | --- | --- | --- |
| Short intervals for 3 s after a proposal (before) | 98, 352, 40; 1.02 / 1.17 | 133, 417, 40; 1.01 / 1.03 | 145, 443, 42; 1.01 / 1.04 | 176, 552, 79; 1.01 / 1.17 |
| For one round | 108, 502, 91; 1.04 / 1.17 | 140, 609, 112; 1.03 / 1.19 | 146, 582, 100; 1.02 / 1.20 | 174, 539, 75; 1.01 / 1.05 |
| The same, and a longer interval is announced before it applies (chosen) | 49, 258, 40; 1.04 / 1.16 | 62, 285, 39; 1.03 / 1.16 | 103, 365, 40; 1.02 / 1.16 | 163, 469, 45; 1.01 / 1.03 |
| Quiescent 250 ms after the last request | 19, 99, 17; 1.45 / 2.18 | 57, 251, 40; 1.21 / 2.18 | 97, 354, 43; 1.07 / 2.18 | 176, 552, 80; 1.01 / 1.05 |

The second row exposed an older fault. A link's interval grew before its peer knew, so the peer took the sender for late, asked for a relay and synced every flush.
The announcement also omitted the batching interval.

**A trickle still costs several times an idle partition**, which sends 30 messages a second. A write needs a close of every origin, and an origin beyond the writer's majority
can send it in time only unasked. Quiescence gives that up: it costs 0.2 to 0.45 floors, and saves little from one write a second on.

## What remains

- A link whose round trip is within the receiver's floor needs no periodic closes, because the answer to a proposal carries one in time. That is half of ring7's links, and all links of three equidistant sites.
  They could use `QuiescentInterval` between writes, once the silence timeout follows the announced interval.
- A replica syncs every 25 ms even without a new fact. That is all 40 syncs a second of a trickle.
- The partitions of one node each have their own flush. Rounding their deadlines to a multiple of the interval would give them one log write and one wake-up.
