# One estimate of each peer's delay

Latencies are mean / p99 in floors on ring7. "Simulator" is `internal/sim`, with a sync of 0.2 ms and no CPU time.
"Whole nodes" is `internal/nodesim` with the booking workload.

The [longer silence timeout](../bugs/silent-site-stays-live.md) and the [exemption from standby](../bugs/stalling-replica-keeps-serving.md) broke promises, and were undone later.

## Problem

With Singapore paused for 200 ms of each second, writes elsewhere took 1.16 / 2.23, and `auto` never reacted. Three measurements
existed, and each hid the pauses. The probes' median and jitter ignore a fifth of the samples. A message's age at arrival misses a pause between two
flushes, since the next message is fresh. Standby needed four slow windows of 500 ms in a row, and only every second one was slow.

The timeouts were constants for round trips of 300 ms. At 600 ms the simulator sealed the first epoch, and a crash cost 2.05 s, 3 ballots and a census.

## Options for a stalling site

| Option | Result |
| --- | --- |
| Stand by, or drop it | Not built. Without Singapore, Tokyo's majority takes 1.21 floors and Mumbai's 1.15, so the mean is 1.06 before any processing. Without Ireland it is 1.17. In the simulator, with pauses of 100 ms in 300, standby gave reads of 1.051 / 1.29, against 1.026 / 1.20 |
| Exclude its stream sooner | Not built. An exclusion takes three one-way delays, 270 to 330 ms with the slack, which is no better than the pause |
| Raise its offset | Chosen by `auto` up to about 50 ms. Its own writes always pay what exceeds their slack |
| Give it a delegate, and keep it as an acceptor | Chosen above that. Its own writes take 1.05 to 1.33 floors |
| Early votes and a heavier requirement | Chosen without conflicts where a delegate costs more, as for a Mumbai with half of the writes: 1.038 / 1.25 elsewhere |

A replica measures its own stalls, as the time by which a flush is overdue, and reports them. A receiver cannot tell a peer's pause from its own, nor from a link with a long message interval.
The longest stall counts only as the second longest, so a single one changes nothing. The silence timeout grows by the recurring stall. Without that, a site that pauses for 500 ms
is dropped again and again, and its writes fail.

## The cost of a stall

The 49 cases of `BenchmarkStutter` are seven patterns, from 20 ms in 100 to 1 s in 4, at each site. The bound is 0.03 / 0.15 above any majority.

| Cost | Result |
| --- | --- |
| Stalls only in the tail term, as a 99th percentile | Singapore at 100 ms in 300 got a partial offset: 1.046 / 1.55. At 200 ms in 5 s the estimate fell between pauses, and Milan lost its delegate again: 1.032 / 1.62. The tail became a 99.5th percentile |
| Also divide the site's weight by the cube of its stalled latency | Tokyo got an offset of 520 ms instead of a delegate: 1.147 / 2.48 elsewhere |
| The same, down to a quarter at most (91e8718) | 46 of 49. Oregon at 100 ms in 300 had 1.078 / 1.59, against 1.028 / 1.31. The witness scheme for Mumbai had 1.057 / 1.56 |
| A tail weight of 0.4 or 0.6, in the model only | Still 0.14 to 0.38 floors above any majority at some site. With conflicts, the tail term has only contended writes, whose own wait hides the stall |
| A penalty for what a stall adds to other sites' cold writes (chosen) | 48 of 49. Oregon at 50 ms in 1 s had a p99 of 1.16, against 1.00 |

Equal stalls at all sites have no penalty, and cause no switch. A delegate that is no longer needed costs about 2%, the threshold for a switch, so a return to `advance-close` needs only 0.5%.

Once links with slack carried a message only every 15 ms, Canada at 50 ms in 1 s gave reads a p99 of 1.19. Its last proposals had reached only some peers, and a barrier named them for the whole pause.
A replica that stalls far more than its peers now has no slack. A fixed threshold would have raised every replica's message rate under a general overload.
Again 48 of 49 cases pass. With Singapore at 200 ms in 5 s, reads have a p99 of 1.22 against 1.00. That run has a single pause, and I did not trace it.

| Singapore, 200 ms each second, after 10 s | Writes elsewhere | Reads elsewhere |
| --- | --- | --- |
| Any majority, computed | 1.008 / 1.21 | 1.008 / 1.21 |
| Simulator, before | 1.095 / 2.14 | 1.034 / 1.26 |
| Simulator, after | 1.021 / 1.22 | 1.027 / 1.23 |
| Whole nodes, 300 writes/s | 1.055 / 1.35 | 1.034 / 1.24 |
| Whole nodes, 4,500 writes/s | 1.066 / 1.37 | 1.040 / 1.24 |
| Whole nodes, 15,000 writes/s | 1.087 / 1.40 | 1.060 / 1.37 |
| Seven processes, booking at 3,000 writes/s, 358d835 | 1.201 / 2.63 | 1.051 / 1.46 |
| The same, after | 1.070 / 1.37 | 1.038 / 1.24 |
| The same, in two runs whose generator was 5.5 and 19 ms late at p99 | 1.117 / 1.43; 1.226 / 1.73 | 1.083 / 1.30; 1.186 / 1.65 |
| Seven processes, the on-sale at scale 0.02, after | 1.037 / 1.24 | 1.037 / 1.23 |

The processes shared an overloaded machine, and each figure is one run. Singapore's own writes went from 1.32 to 1.41 floors. At 15,000 writes/s and a load average of 95, both versions
saturated, refused commands and had Singapore stand by: 1.76 / 4.49 before, and 1.59 / 2.68 after.

## Crashes

The simulator's slowest write after a crash was 358 ms, and real machines had 495. The difference is that a real site's last proposals have reached only some peers. Those peers
vote on them, and by rule 1 no other replica counts their later entries until it has asked for a relay. The test now loses the last 20 ms of the site's messages to all but one peer.

| Simulator, worst of 14 cases | Slowest write elsewhere, ms |
| --- | --- |
| Before | 488, and one census |
| Send a stopped site's last data to all, unasked, once it is a close slack late | 455 |
| Take no transit sample from its last entries | 508, and one census; measured later, with the longer message intervals |
| Both (chosen) | 344; 352 with the longer intervals |

The second cause was a surprise: the stale entries counted as slow transits, so the closes over the dead site stood still. A replica sends unasked only if no peer has later entries of the site.
Otherwise each lost packet would copy data to five peers. Whole nodes had 262 to 317 ms over the seven sites. One run of real processes at 15,000 writes/s, with Canada killed, had 322 ms.

Reads had a separate fault, which the longer switch lead at 600 ms exposed. A returning site's barrier reply made nearby readers finish the epoch in use: 584 ms on ring7. Such a reply is now ignored until its switch time.

## A slow message

Findings 25 and 28 of `independent-check.md` seemed to exclude each other. The simulator reproduced 28 as soon as the wait for a slow message was bounded again. A dropped site has no connected relay, so
every peer was asked, and each sent the large value to all others. No replica asks all now while the site's own message is arriving.

| One write of 900 kB, with its site's links or all links at 125 kB/s | Slowest operation elsewhere |
| --- | --- |
| No bound, so the site stays live | 632 to 761 ms |
| A bound | 257 ms with its links slow; writes fail with all slow |
| A bound, and no relay meanwhile (chosen) | 257 to 263 ms |

## Relays that are faster than the link

`auto` was exempt from its 2% bound on seed 20, whose delays violate the triangle inequality: its mean was 17.5% above a preset with early votes. Those were faster only because they route around a slow link.
Choosing them would have brought their collisions. Replicas now report all their transits, and ask for a relay wherever it is faster. The model assumes the same from 10 ms on, and both exemptions went away, also that for
`witness` on seeds 20 and 23. No shipped topology has such a link: the largest gain is 4.5 ms. The data still takes the direct link too, so a relay doubles one source's bytes to one receiver.

Relays also replace the delegates of distant sites. With one site's delays multiplied by 2, 3 or 5 on atlantic7, the predicted cost fell in all 21 cases, by 3 to 17%.

## Timeouts

Nine duration constants went, and three came: 55 became 49 in `replica`, `clock`, `synthesis`, `scheme`, `peerdelay` and the planner. The switch for a new close slack went too, since the closes already follow the highest transit.

| Removed | Replacement |
| --- | --- |
| `StallTimeout`, `SwitchLead`, `ballotTimeout`, `maxLateness` | Two rounds |
| `rankDelay`, `maxEarlyVoteLead` | One round |
| `maxCoordinatorDelay` | `minRoundTimeout` |
| `latenessWindow`, `stallWindow` | `peerdelay.Window` |

The third new one is `MinRelayGain`. At 600 ms a crash now costs 0.97 s in the simulator, with one ballot and no census. One run of real processes at 600 ms had no failed command at the surviving sites with either version, and
a slowest write of 987 ms against 1,026. Both sealed their first epoch before the load began, which I did not trace. A round stays at least 200 ms, because a short link says nothing about scheduling.

The probes still supply the synthesizer's round trips and jitter. A floor must not include a log sync, and a node without a replica needs them too.

## Outages are not stalls

Seed 31 of the independent check got `-UNKNOWN` for a write sent 1.137 s into a partition. Singapore, on the other side, had been paused for 3 to 4 s several times within 32 s.
Those pauses counted as recurring stalls, so its silence timeout was 1.25 s, and the minority kept proposing. Such pauses also raise the round to its bound of 833 ms.
Two recoveries of that run took 3.6 and 4.0 s, with 1.67 and 3.30 s between censuses, which is two and four such rounds.

| Option | Result |
| --- | --- |
| A lower bound on the silence timeout | Not built. A site that pauses for 1 s in 4 would be dropped each time |
| Exclude stalls above 1.25 s from the estimate (chosen) | The site is dropped during those anyway. Alone, this leaves the late refusal after pauses of 1.1 s |
| Propose only while a majority is responsive without the stall allowance (chosen too) | The write could not commit during the stall. It waits unproposed, so its timeout is a refusal. After a real stall it takes up to one more round trip |

In the simulator, two sites pause twice for 2 s, and then three sites crash. Sequential writes at the four survivors took 1.61 s at 387382e, 2.51 s with the derived timeouts, and 1.73 s with both changes.

## Counterexamples

- The first two pauses cost what they did before. So does a pause that recurs less often than every 32 s.
- A pause above 1.25 s is a failure, and the site is then held down for up to 16 s.
- A change of the live sites drops every delegate until the planner's next run.
- Stalls at most sites cannot be isolated. A saturated site that must also catch up after each pause stands by.
- A pinned preset gets no delegate, and keeps the earlier standby rule.
