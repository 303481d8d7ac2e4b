# The phases of a write at full size

## Questions for the machines

One machine cannot carry the full load, and has neither tunnels nor stolen time. So these need 35 machines of 4 cores, and a generator at each site:

1. In which phase does a write of 06045ccd spend the time that the replica's metric omits, at the owners and through client addresses, with and without carts?
2. Does the new flow control collapse at twice the load or with carts, as its prototype did? Three nodes a site at three fifths of the load give each machine the same work, and carts still cross partitions.
3. With early verdicts and the longer batching interval, does that cluster carry a tenth of carts?
4. What do those changes give at full size, run alternately with 06045ccd three times?

## 06045ccd

Commit 9454aab4, which is 06045ccd with the phases' metric and grouped sweeps. `scripts/full_size.py` ran 35 shared machines of 4 cores with ring7's delays, and a generator of 6 cores at each site:
`workloads/booking.json`, 60 million keys, tokens for 120 s. Traffic passes through software tunnels on the machines' cores, with an MTU of 60,000. Each case is one run of 25 or 40 s, in this order, so no token expired.
*Owners* sends each command to its slot's owner, and *any* to any node of the site. The second case lacks Mumbai's load and record: its generator needed 9 s for its setup, and the script then allowed 8. The cluster used 22 core-hours.

| | light | owners | any | ownerscarts |
| --- | --- | --- | --- | --- |
| Flags | `--scale 0.05 --cart-share 0.1 --history-limit 300000` | `--history-limit 300000` | `--spread-randomly --history-limit 300000` | `--cart-share 0.1 --history-limit 300000` |
| Checks | passed | inconclusive | passed | passed |
| Writes; reads answered a second | 7,514; 20,064 | 127,451; 338,622 | 127,799; 334,059 | 102,943; 288,082 |
| Commands without an answer, % | 0.000 | 1.147 | 16.025 | 28.903 |
| Errors, with the warm-up | none | 160,901 overloaded | 2,654,969 overloaded | 4,919 noquorum, 6,408,289 overloaded, 29 unknown |
| A write in floors: mean; typical; slowest 1% | 1.15; 1.08; 1.82 | 1.35; 1.23; 3.64 | 2.64; 1.88; 9.23 | 5.93; 4.99; 18.66 |
| A write in ms: mean; typical; slowest 1% | 142; 136; 233 | 166; 156; 467 | 323; 231; 1,075 | 717; 626; 2,089 |
| Its limit in ms, at 1.03 floors | 128 | 127 | 127 | 127 |
| **Its phases in ms: mean; slowest 1%** |  |  |  |  |
| The generator's lateness | 0.1; 1 | 0.7; 2 | 0.7; 2 | 0.7; 2 |
| To its node and back | 2.4 | 4.7 | 10.7 | 30.6 |
| Routing and forwarding | 1.1 | 3.9 | 14.0 | 137.4 |
| Admission | 0.0; under 1 | 4.6; under 160 | 27.7; under 1,280 | 56.5; under 1,280 |
| Wait for a flush, and earlier attempts | 1.5; under 40 | 1.2; under 20 | 1.6; under 20 | 15.7; under 640 |
| Commit | 130.0; under 320 | 135.2; under 320 | 144.1; under 320 | 159.6; under 320 |
| Wait for order | 7.1; under 80 | 8.4; under 160 | 14.7; under 320 | 131.0; under 1,280 |
| Execution | 0.0; under 1 | 2.9; under 40 | 6.1; under 40 | 11.3; under 80 |
| Wait behind earlier replies | 0.1; under 1 | 4.2; under 80 | 103.0; under 1,280 | 173.8; under 1,280 |
| All phases at the replica | 138.6 | 152.3 | 194.3 | 374.0 |
| That mean by node: half; 90%; the last | 136; 159; 170 | 145; 192; 285 | 190; 269; 355 | 358; 478; 1,077 |
| **The nodes' machines in %: mean; highest** |  |  |  |  |
| The node computes | 10; 14 | 31; 49 | 36; 45 | 37; 44 |
| The kernel's network and other processes | 18; 24 | 17; 22 | 24; 29 | 25; 30 |
| Waits for the disk | 2; 4 | 1; 2 | 1; 1 | 1; 1 |
| Waits for its host (stolen) | 7; 64 | 5; 56 | 6; 48 | 7; 48 |
| Idle | 64; 82 | 46; 70 | 33; 45 | 31; 42 |
| The disk is busy | 22; 60 | 25; 50 | 22; 38 | 20; 26 |
| Sends, MB/s | 3; 22 | 14; 32 | 17; 34 | 19; 36 |
| The generators' machines are busy | 16; 18 | 29; 36 | 35; 39 | 32; 39 |
| The generators' stolen time | 3; 8 | 4; 13 | 4; 7 | 3; 7 |
| CPU for a write at a replica in µs; the roofline is 11.3 | 219 | 41 | 49 | 62 |
| Largest node, MiB | 3,787 | 3,885 | 3,896 | 4,112 |
| The last nodes | tokyo-1: 170 ms, 7% stolen, 29% busy, lag 165 ms, 0 epochs. singapore-1: 166 ms, 2% stolen, 25% busy, lag 147 ms, 0 epochs | ireland-1: 285 ms, 56% stolen, 31% busy, lag 301 ms, 2 epochs. tokyo-2: 232 ms, 1% stolen, 68% busy, lag 407 ms, 1 epochs | singapore-3: 355 ms, 12% stolen, 64% busy, lag 437 ms, 2 epochs. tokyo-2: 302 ms, 2% stolen, 70% busy, lag 721 ms, 0 epochs | oregon-2: 1,077 ms, 34% stolen, 48% busy, lag 14,045 ms, 1 epochs. singapore-3: 670 ms, 3% stolen, 67% busy, lag 1,166 ms, 3 epochs |

The preload in seconds, for half of the generators, 90% and the last: 65; 77; 77.

What it shows:

- **Through client addresses, a write waits 103 ms behind earlier replies,** of the 180 ms by which it exceeds the light load. Forwarding itself takes 14 ms. The earlier replies wait in another partition's admission queue, whose slowest 1% take over 640 ms. So a long queue before one partition delays all of them.
- **A node saturates with a third of its machine idle.** In the third case `tokyo-2` was 721 ms behind, with 2% stolen and 27% idle. Its threads ran for 1.8 s a second, and waited in the kernel's run queue for another 2.0. `canada-2`, which kept up with 44% idle, waited for 0.5. See [the follow-up](../design/run-queue-waits.md).
- **The same work costs 24 to 56 µs** on the machines of one partition, all with under 5% stolen (second case, 34,000 executions a second; the 24 had no clients). The coordinator was on the slowest machine, and stayed there.
- **A slow machine does not catch up.** `mumbai-1` lost about a third of its time, fell behind in the preload, and needed 188 s for a snapshot. With carts, three more replicas were 14 to 27 s behind.
- **With carts every replica lags by over 550 ms,** also on idle machines. The wait for order is 131 ms, and routing 137 ms, since a site that lacks one participant sends the whole cart elsewhere.
- **The kernel's network and the tunnels take 17 to 25% of a machine, and 18% at a twentieth of the load.** That cost follows packets, not writes.

## The first trial of the new flow control

21 machines of 4 cores, three a site, with 4 million keys and three fifths of the rates. One run of 25 s for each case, first with an early build of the window and of redirection, and then with 9454aab4.
The second run lost more time: 7 to 11% on average against 1 to 6%, and up to 67% against 30%. In two of its cases, one and two generators missed the start, so its load was lower. The cluster used 15 core-hours.

| Case | New: refused; floors, mean / p99 | Old |
| --- | --- | --- |
| Client addresses | None; 1.46 / 3.67 | 0.4%, half of them `-NOQUORUM`; 2.50 / 19.5, with six generators |
| Owners, a tenth of carts | 17%, with 367 `-NOQUORUM`; 4.62 / 14.1 | 20%, with 530; 4.50 / 14.6 |
| Owners, twice the rates | 21%; 2.19 / 7.0; 146,000 writes/s | 23%; 1.92 / 6.95; 103,000 writes/s, with five generators |

It did not collapse. With carts, every replica lagged by over 465 ms and a write waited 110 to 135 ms for its order, even where the replica's own backlog was 4 ms: flow control cannot remove the convoy.
At twice the rates, nodes saturated at about 56,000 executions a second. The planner switched schemes two or three times in 17 s, after noise in the stalls.
