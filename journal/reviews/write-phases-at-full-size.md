# The phases of a write at full size

## Questions for the machines

One machine cannot carry the full load, and has neither tunnels nor stolen time. So these need 35 machines of 4 cores, and a generator at each site:

1. In which phase does a write of 06045ccd spend the time that the replica's metric omits, at the owners and through client addresses, with and without carts?
2. Does the new flow control collapse at twice the load or with carts, as its prototype did? Three nodes a site at three fifths of the load give each machine the same work, and carts still cross partitions.
3. With early verdicts and the longer batching interval, does that cluster carry a tenth of carts?
4. What do those changes give at full size, run alternately with 06045ccd three times?
5. With relayed verdicts, cheaper carts and calmer redirection, is a tenth of carts carried for 100 s, and which phase is then the longest? Smaller clusters hid the coupling through starved machines.
6. Does a window that ignores bursts carry it, and does a paced flush remove the bursts? Each flush takes a random variant. Would far higher targets for the delay carry more?
7. Which load with carts does the resulting code carry on 4 cores, beside 06045ccd, and do 8 cores a node carry the full rates and twice them? The manual must say what is carried, and on what.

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

## With verdicts

The same size and load on other machines, with the window, redirection, early verdicts, the batching interval and `shard_topology = "owners"`. One run of 25 s each; 10 core-hours.

| Case | Refused | Floors | µs a write at a replica |
| --- | --- | --- | --- |
| No carts | 0.4%, all at one site | 1.37 / 2.55 | 35 |
| A tenth of carts | 26 commands | 1.61 / 3.60 | 38 |
| The same through client addresses | 0.009% | 2.21 / 10.0 | 40 |
| Twice the rates with carts, from six generators | 31% | 2.06 / 5.05 | 39 |

The first row found a bug that 06045ccd has too: a site with a delegate was paced by its idle links (2a557445).
I took the second row as a sign that the full size would be carried. That was wrong: this trial had 4 million keys and no machine above 22% stolen time.

## At full size, alternately with 06045ccd

35 machines and 60 million keys, as in the first section; 101 core-hours. Each run has a new cluster and preload, and cases of 18 to 35 s. Tokens expire only in its later cases.
The new code is a59bbe2f in the first run and e7f39e72 in the others. In every run the machines lost 6 to 11% of their time on average, and the worst 49 to 67%.
06045ccd ran with `--routing direct` in place of the owners. A cell has the share of commands without an answer, and a write's mean / p99 in floors. No check found a wrong answer.

| Case | New | 06045ccd |
| --- | --- | --- |
| A twentieth, carts; one run | None, 1.19 / 2.09 | None, 1.21 / 2.04 |
| Owners, no carts; one run | **None, 1.41 / 2.75** | 12%, 1.75 / 7.95 |
| Owners, a tenth of carts | 9%, 2.54 / 7.7 (six generators); 21%, 3.33 / 18.6; 20%, 3.52 / 15.4 | 43%, 3.94 / 13.7; 36%, 3.70 / 12.5; 39%, 4.04 / 13.2 |
| Client addresses, a tenth of carts | 27%, 5.39 / 18.2; 18%, 4.76 / 15.7; 22%, 7.27 / 21.3 | 38%, 3.84 / 11.2; 36%, 3.88 / 10.7; 38%, 4.02 / 11.5 |
| Twice the rates, carts; one run | 71%, 3.07 / 13.6 (six generators) | 76%, 3.43 / 12.8 |

The two runs with six generators lacked a site's load and record, since its setup took over 17 s beside a starved node. Their checks were inconclusive.
With carts the new code refuses about half as much, but **its p99 is worse, and through client addresses its mean too.** It gave up to 37,000 `-NOQUORUM` and 752 `-UNKNOWN` in a case, and 06045ccd up to 2,300 and 257.

The third run of the new code:

| | plain | owners | client |
| --- | --- | --- | --- |
| Flags | `--history-limit 60000` | `--history-limit 60000 --cart-share 0.1` | `--routing client --history-limit 60000 --cart-share 0.1` |
| Checks | passed | passed | passed |
| Writes; reads answered a second | 149,800; 400,288 | 121,070; 318,030 | 106,795; 322,333 |
| Commands without an answer, % | 0.000 | 20.210 | 22.046 |
| Errors, with the warm-up | none | 391 noquorum, 3,289,133 overloaded, 79 unknown | 2,191 noquorum, 2,236,901 overloaded, 752 unknown |
| A write in floors: mean; typical; slowest 1% | 1.41; 1.31; 2.75 | 3.52; 2.77; 15.43 | 7.27; 6.24; 21.28 |
| A write in ms: mean; typical; slowest 1% | 175; 164; 355 | 427; 340; 1,729 | 882; 775; 2,490 |
| Its limit in ms, at 1.03 floors | 128 | 127 | 127 |
| **Its phases in ms: mean; slowest 1%** |  |  |  |
| The generator's lateness | 0.8; 4 | 0.9; 5 | 0.8; 3 |
| To its node and back | 5.5 | 0.1 | 23.3 |
| Routing and forwarding | 8.5 | 41.1 | 211.7 |
| Admission | 0.0; under 1 | 7.8; under 160 | 16.1; under 640 |
| Wait for a flush, and earlier attempts | 2.4; under 20 | 16.7; under 320 | 27.1; under 640 |
| Commit | 137.0; under 320 | 167.8; under 320 | 170.6; under 320 |
| Wait for order | 9.6; under 160 | 85.6; under 1,280 | 125.3; under 1,280 |
| Execution | 2.7; under 40 | 14.0; under 80 | 19.2; under 80 |
| Wait behind earlier replies | 8.0; under 160 | 93.4; under 1,280 | 288.3; over 1,280 |
| All phases at the replica | 151.7 | 291.8 | 358.2 |
| That mean by node: half; 90%; the last | 151; 189; 444 | 284; 495; 1,059 | 344; 548; 676 |
| **The nodes' machines in %: mean; highest** |  |  |  |
| The node computes | 29; 42 | 40; 49 | 40; 46 |
| The kernel's network and other processes | 16; 19 | 19; 23 | 20; 26 |
| Waits for the disk | 1; 1 | 0; 1 | 0; 1 |
| Waits for its host (stolen) | 6; 57 | 7; 53 | 7; 55 |
| Idle | 48; 64 | 33; 41 | 32; 42 |
| The disk is busy | 16; 38 | 12; 36 | 12; 22 |
| Sends, MB/s | 15; 38 | 19; 46 | 18; 22 |
| The generators' machines are busy | 35; 45 | 33; 47 | 35; 46 |
| The generators' stolen time | 6; 10 | 6; 17 | 7; 18 |
| CPU for a write at a replica in µs; the roofline is 11.3 | 38 | 55 | 61 |
| Largest node, MiB | 3,877 | 4,118 | 4,133 |
| The last nodes | oregon-1: 444 ms, 2% stolen, 55% busy, lag 701 ms, 1 epochs. singapore-3: 211 ms, 28% stolen, 39% busy, lag 203 ms, 0 epochs | singapore-0: 1,059 ms, 22% stolen, 50% busy, lag 618 ms, 13 epochs. canada-4: 602 ms, 27% stolen, 48% busy, lag 583 ms, 5 epochs | tokyo-2: 676 ms, 2% stolen, 72% busy, lag 943 ms, 4 epochs. ireland-4: 625 ms, 39% stolen, 43% busy, lag 1,068 ms, 5 epochs |

## What stands in the way

- **Carts cost 17 µs more for every write,** 55 against 38, although they are under a twentieth of the writes. That puts a node at 1.6 of the [two cores that it gets](../design/run-queue-waits.md), so the cluster has no reserve. At twice the rates the goodput fell to 83,000 writes/s.
- **A cart couples the replicas of its site.** The wait for order is 86 ms with carts and 10 without, and in the second run 75 to 86 ms even at replicas whose own backlog was under 7 ms. I infer that their carts wait for the verdicts of the site's slowest replica. With five nodes a site and a few starved machines, several sites have one. A replica could take a late verdict from the same partition at another site sooner.
- **Moving carts to other sites delays whole connections.** Routing takes 41 ms at the owners and 212 ms through client addresses, and the wait behind earlier replies another 93 and 288 ms.
- **An overload outlasts its trigger.** In the second run, almost nothing was refused for 13 s. Then a replica on a machine that lost 30% of its time fell seconds behind, four of the five partitions refused, and over 15% were still refused 20 s later. Partitions had up to 5 new epochs in 25 s, and 13 in the third run.
- **Without carts** a write takes 175 ms against the limit of 128, and 148 at a twentieth of the load. Its CPU is 3.4 times the roofline.

So the next steps are a cart's CPU, verdicts that do not depend on one node, and a site's return from overload. Try them with the full preload: the smaller trial hid all three.

## On one idle machine

32 cores, ring7, three alternating runs of 20 s with the generator of seat holds, of which the last 10 s count. The first two rows are of 1be4a1a7, and the others of e7f39e72. Refusals are those after the warm-up; the second stalled run of the new code refused 112,000 commands during it. The CPU figures suggest that the machine was slower in the first stalled run of both builds.

| Case | New | 06045ccd |
| --- | --- | --- |
| One share | 1.083 to 1.085 / 1.33 to 1.34; 0.151 to 0.156 CPU s per 1,000 writes | 1.075 to 1.081 / 1.33 to 1.34; 0.156 to 0.176 |
| One share of `booking.json` | 1.185 to 1.188 / 1.45; 0.209 to 0.210 | 1.141 to 1.149 / 1.39 to 1.40; 0.222 to 0.261 |
| Three shares; three nodes stalled for 50, 25 and 10% of the time | 24% of the writes unanswered, 3.96 / 17.5, with 47 `-UNKNOWN`; none, 1.93 / 5.1; none, 1.76 / 4.5 | 15%, 1.98 / 7.1; 18%, 1.80 / 5.6; 16%, 1.71 / 5.3 |
| 35 nodes, the full load at the owners | None refused; 1.55 / 4.46, 1.35 / 2.10, 1.32 / 1.92 | 16%, 16.4 / 29; none, 1.53 / 5.7; none, 1.53 / 5.9 |
| 35 nodes, half the load through client addresses, six stalled | 1.52 to 1.54 / 2.9 to 3.4 | 1.55 to 1.91 / 3.2 to 5.7 |
| 35 nodes, half the load, a tenth of carts | 1.24 to 1.27 / 1.54 to 1.59; 0.276 to 0.277 | 1.24 to 1.28 / 1.64 to 1.76; 0.307 to 0.310 |

The batching interval costs `booking.json` 0.04 floors for a fifth less CPU. I kept it, because CPU is what the shared machines lack.

Also open: `TestMixedLoadUnderRandomFaults -seed 4` failed at 0d440190 with one kind of `-OVERLOADED` after its faults, at an idle window. Nobody found where that request's time went. Later commits change the seed's schedule.

## The recorder on the same code

On idle cores at e7f39e72, the history without local reads violated no promise. The one with `max_clock_error = "1ms"` violated one, `majority-commits`: ten commands at healthy sites got `-NOQUORUM`.
The three that it printed were pipelined on one connection at Mumbai, 3.5 s after Tokyo was cut off; two of them were transactions on several slots. No answer was wrong.
Both histories had over one new epoch a second, from about their round of moves to the end. A slot migration would explain that, but I did not confirm it. I did not trace the refusals, nor run 06045ccd beside it.

## With relayed verdicts, cheaper carts and a calmer window

35 machines of 4 cores, the owners, a tenth of carts. Each row is one run, and the machines differ between clusters, so only rows of one cluster compare. The three clusters used 21, 26 and 38 core-hours.

| Cluster | Code | Stolen, %: mean; worst | Without an answer | Floors | µs a write | Wait for order, ms |
| --- | --- | --- | --- | --- | --- | --- |
| First | f1ef2b06, 100 s | 5; 55 | 22%, with 6,037 `-NOQUORUM` | 2.78 / 11.4 | 52 | 73 |
| First | The same through client addresses, 40 s | 2; 19 | 9.7% | 3.29 / 9.3 | 50 | 67 |
| Second | 0235f5ef, whose window ignores bursts; random variants of the flush; 75 s | 9; 57 | 13% | 3.23 / 13.4 | 50 | 80 |
| Second | The same with targets of 100 to 120 ms for the majority's delay, not 20 to 40 | 11; 41 | 21%, with 16,229 `-UNKNOWN` | 5.80 / 19.8 | 57 | 209 |
| Third | 45c2384b, with the paced flush; 50 s | 5; 30 | **1.3%** | **2.29 / 7.9** | 41 | 54 |
| Third | 06045ccd, run next | 4; 30 | 30% | 3.39 / 11.1 | 55 | |

In the first run, one partition carried 41,000 proposals a second for 10 s. A burst of 300 ms at all its replicas then cut the windows, and it stayed at about 28,000 with the same CPU.
I concluded that the controller bought 20 ms with a fifth of refusals, and asked for far higher targets. The fourth row refutes that: behind a backlog a write costs more, so the goodput falls. The bursts came with [the store's flushes](../design/threads-on-shared-machines.md#the-flush-again-at-full-size).

The third cluster's other cases, one run of each version. That is fewer than the three alternations that a claim of a gain needs.

| Case | 45c2384b | 06045ccd |
| --- | --- | --- |
| 0.7 of the rates, a tenth of carts | 0.13%, 1.49 / 3.23, 43 µs; the worst machine lost 30% | 10%, 3.17 / 10.6, 59 µs; 57% |
| The full rates without carts | One command, 1.37 / 3.32, 33 µs; 17% | 1.7%, 1.40 / 3.36, 39 µs; 56% |

The run of 45c2384b:

| | part | plain | owners |
| --- | --- | --- | --- |
| Flags | `--scale 0.7 --cart-share 0.1 --history-limit 20000` | `--history-limit 20000` | `--cart-share 0.1 --history-limit 20000` |
| Checks | passed | passed | passed |
| Writes; reads answered a second | 104,769; 279,785 | 149,982; 400,014 | 148,160; 395,111 |
| Commands without an answer, % | 0.132 | 0.000 | 1.255 |
| Errors, with the warm-up | 19,096 overloaded | 1 overloaded | 292,067 overloaded |
| A write in floors: mean; typical; slowest 1% | 1.49; 1.37; 3.23 | 1.37; 1.28; 3.32 | 2.29; 1.99; 7.90 |
| A write in ms: mean; typical; slowest 1% | 184; 172; 402 | 170; 162; 426 | 286; 246; 1,079 |
| Its limit in ms, at 1.03 floors | 128 | 128 | 128 |
| **Its phases in ms: mean; slowest 1%** |  |  |  |
| The generator's lateness | 1.1; 15 | 0.9; 5 | 1.6; 24 |
| To its node and back | 6.7 | 5.1 | 9.8 |
| Routing and forwarding | 5.0 | 4.6 | 23.5 |
| Admission | 0.1; under 1 | 0.1; under 1 | 1.4; under 40 |
| Wait for a flush, and earlier attempts | 4.7; under 40 | 2.4; under 20 | 7.2; under 80 |
| Commit | 136.5; under 320 | 136.2; under 320 | 146.2; under 320 |
| Wait for order | 18.8; under 160 | 11.3; under 160 | 53.6; under 640 |
| Execution | 2.9; under 40 | 3.3; under 40 | 12.5; under 80 |
| Wait behind earlier replies | 8.4; under 160 | 5.8; under 80 | 30.3; under 320 |
| All phases at the replica | 162.9 | 153.3 | 220.9 |
| That mean by node: half; 90%; the last | 161; 179; 256 | 146; 179; 227 | 208; 298; 338 |
| **The nodes' machines in %: mean; highest** |  |  |  |
| The node computes | 28; 35 | 29; 41 | 38; 46 |
| The kernel's network and other processes | 21; 25 | 15; 18 | 19; 23 |
| Waits for the disk | 1; 1 | 1; 1 | 1; 1 |
| Waits for its host (stolen) | 4; 30 | 4; 17 | 5; 30 |
| Idle | 46; 62 | 51; 67 | 38; 52 |
| The disk is busy | 17; 25 | 17; 24 | 13; 21 |
| Sends, MB/s | 13; 16 | 14; 18 | 19; 27 |
| The generators' machines are busy | 36; 40 | 35; 39 | 36; 41 |
| The generators' stolen time | 5; 30 | 6; 26 | 8; 40 |
| CPU for a write at a replica in µs; the roofline is 11.3 | 43 | 33 | 41 |
| Largest node, MiB | 4,029 | 4,067 | 4,140 |
| The last nodes | tokyo-2: 256 ms, 30% stolen, 47% busy, lag 316 ms, 0 epochs. singapore-2: 201 ms, 13% stolen, 48% busy, lag 261 ms, 0 epochs | mumbai-4: 227 ms, 13% stolen, 51% busy, lag 393 ms, 1 epochs. milan-3: 218 ms, 16% stolen, 49% busy, lag 525 ms, 2 epochs | tokyo-0: 338 ms, 1% stolen, 60% busy, lag 474 ms, 2 epochs. oregon-2: 325 ms, 3% stolen, 60% busy, lag 464 ms, 0 epochs |

The preload in seconds, for half of the generators, 90% and the last: 65; 80; 80.

### On 8 cores

35 machines of 8 cores and 45c2384b, one run; 45 core-hours. This cluster lost three times as much time, and so did its generators. Two generators missed the start of the last case.

| | light | owners | client | double |
| --- | --- | --- | --- | --- |
| Flags | `--scale 0.05 --cart-share 0.1 --history-limit 20000` | `--cart-share 0.1 --history-limit 20000` | `--routing client --cart-share 0.1 --history-limit 20000` | `--scale 2 --cart-share 0.1 --history-limit 20000` |
| Checks | passed | passed | passed | inconclusive |
| Writes; reads answered a second | 7,499; 20,058 | 139,949; 380,172 | 146,566; 399,095 | 151,087; 399,458 |
| Commands without an answer, % | 0.000 | 5.452 | 0.815 | 29.958 |
| Errors, with the warm-up | none | 606 noquorum, 2,204,034 overloaded, 21,342 unknown | 33,145 noquorum, 157,805 overloaded, 92 unknown | 832 noquorum, 6,025,335 overloaded, 7,868 unknown |
| A write in floors: mean; typical; slowest 1% | 1.30; 1.21; 2.20 | 3.67; 2.52; 20.51 | 4.48; 2.87; 25.76 | 5.66; 3.83; 24.58 |
| A write in ms: mean; typical; slowest 1% | 160; 157; 270 | 452; 311; 2,527 | 547; 357; 2,859 | 699; 473; 2,836 |
| Its limit in ms, at 1.03 floors | 128 | 128 | 128 | 128 |
| **Its phases in ms: mean; slowest 1%** |  |  |  |  |
| The generator's lateness | 0.4; 5 | 3.3; 55 | 1.8; 20 | 14.4; 306 |
| To its node and back | 6.7 | 19.8 | 192.3 | 26.0 |
| Routing and forwarding | 0.6 | 31.2 | 84.8 | 68.1 |
| Admission | 0.0; under 1 | 2.5; under 80 | 0.1; under 1 | 13.6; under 320 |
| Wait for a flush, and earlier attempts | 3.1; under 40 | 17.3; under 640 | 7.8; under 80 | 34.9; under 1,280 |
| Commit | 136.9; under 320 | 161.4; under 320 | 159.8; under 320 | 191.1; under 640 |
| Wait for order | 12.0; under 80 | 108.0; over 1,280 | 34.0; under 320 | 160.3; over 1,280 |
| Execution | 0.0; under 1 | 12.0; under 80 | 8.9; under 80 | 19.6; under 80 |
| Wait behind earlier replies | 0.4; under 10 | 97.0; over 1,280 | 57.7; under 640 | 170.7; over 1,280 |
| All phases at the replica | 152.0 | 301.1 | 210.6 | 419.5 |
| That mean by node: half; 90%; the last | 149; 176; 206 | 302; 359; 555 | 204; 239; 319 | 397; 556; 2,049 |
| **The nodes' machines in %: mean; highest** |  |  |  |  |
| The node computes | 5; 7 | 23; 32 | 23; 31 | 24; 35 |
| The kernel's network and other processes | 9; 14 | 10; 12 | 10; 12 | 9; 11 |
| Waits for the disk | 1; 2 | 1; 1 | 1; 1 | 1; 1 |
| Waits for its host (stolen) | 16; 56 | 15; 56 | 19; 58 | 17; 52 |
| Idle | 69; 91 | 51; 69 | 48; 73 | 50; 80 |
| The disk is busy | 29; 57 | 21; 40 | 21; 42 | 19; 35 |
| Sends, MB/s | 2; 2 | 19; 27 | 24; 50 | 23; 37 |
| The generators' machines are busy | 14; 18 | 25; 32 | 26; 34 | 23; 38 |
| The generators' stolen time | 16; 33 | 24; 54 | 26; 53 | 17; 48 |
| CPU for a write at a replica in µs; the roofline is 11.3 | 232 | 53 | 52 | 54 |
| Largest node, MiB | 3,854 | 4,884 | 4,569 | 5,591 |
| The last nodes | mumbai-2: 206 ms, 56% stolen, 16% busy, lag 177 ms, 0 epochs. ireland-4: 177 ms, 56% stolen, 14% busy, lag 164 ms, 0 epochs | singapore-3: 555 ms, 38% stolen, 27% busy, lag 1,000 ms, 4 epochs. oregon-1: 435 ms, 15% stolen, 36% busy, lag 1,052 ms, 2 epochs | singapore-4: 319 ms, 47% stolen, 30% busy, lag 4,023 ms, 2 epochs. canada-2: 302 ms, 35% stolen, 34% busy, lag 364 ms, 1 epochs | oregon-1: 2,049 ms, 17% stolen, 28% busy, lag 8,446 ms, 1 epochs. tokyo-4: 654 ms, 15% stolen, 30% busy, lag 607 ms, 5 epochs |

The preload in seconds, for half of the generators, 90% and the last: 87; 109; 109.

- **The failures of the second case came in two episodes.** In the 22 s after them almost nothing was refused, and the wait for order was 35 to 62 ms.
  In each episode the partition with a machine at 56% stolen time, or the one at 45%, took a census first, and within about a second others did too. In the first, all five did within 4 s.
  A replica then had up to 5,600 suspended proposals, the wait for order was 560 to 800 ms, and refusals lasted another 6 to 8 s.
  I infer that a stall of that voter stopped its partition, and that its partners took their wait for its verdicts for a stall of their own. I did not reproduce it.
- **A node used under two cores of eight,** and a write still cost 53 µs. So more cores do not help one partition on such machines.
- **A third of all proposals are forecast** while the load is carried: 12,000 to 14,000 a second at each replica, and 6,000 to 10,000 on the quieter machines. About 1,000 inputs a second are relayed, against about 2,100 pieces.

### What stands in the way now

1. With carts a write costs 41 to 53 µs, and a node of 4 cores [falls behind at 1.75 cores](../design/threads-on-shared-machines.md). The busiest partition has no reserve, and a backlog raises the cost further.
2. A voter that is seconds behind keeps its vote and its streams, so its longest stalls reach every write of its partition, and through carts all partitions. Next: reproduce the episodes above in `nodesim`, with one node that pauses for 1 to 2 s, and keep a wait for a partner from sealing an epoch.
3. Without carts a write takes 170 ms against the limit of 128, and with them 286. The wait for order, routing and earlier replies have 107 ms of that.

### The recorder again

At 141435b4, on a machine with a load average of 60 to 190, the history without local reads violated no promise. The one with them violated `majority-commits` for six commands: five `-UNKNOWN` and a `-NOQUORUM` behind one, in the round of stalls.
The three that it printed were at Canada, and took 3.1 s. No answer was wrong. I did not trace them, nor repeat the run on an idle machine.

### On one idle machine, at 0c17b4e7

32 cores, ring7, three alternating runs of 20 or 25 s with the generator of seat holds, after its first 10 s. The host delayed the machine in the first run of each version, and in the third of the new one.

| Case | New | 06045ccd |
| --- | --- | --- |
| One share | 1.079 to 1.086 / 1.33 to 1.34; 0.149 to 0.152 CPU s per 1,000 writes | 1.077 to 1.121 / 1.33 to 1.70; 0.163 to 0.210 |
| Three shares, three nodes stalled: writes refused | 5%, 2.70 / 15.3; none, 1.88 / 4.9; none, 1.94 / 5.7 | 19%, 2.02 / 6.4; 14%, 1.87 / 7.0; 12%, 1.76 / 5.6 |
| 35 nodes, the full load through client addresses, with the default connections | Under 1%, 7.6 / 15; none, 2.7 / 8.4; 2%, 12.2 / 19 | 19%, 46 / 62; 4%, 6.6 / 15; 7%, 10.4 / 18 |

The medians of the CPU at one share give 0.80, and the two least disturbed runs 0.91. The new code refused 73,000 to 106,000 commands in the first 10 s of each stalled run. The last case saturates the machine in both versions.
