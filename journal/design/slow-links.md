# Links that carry less than the load

## Problem

[CUBIC with 0.1% loss](congestion-control.md) stopped all writes, and I had filed that as a limit of hosts without BBR. It was wider. With BBR, and every link capped at 3 Mbit/s where the load needs 7, no write
committed for 14 s, until the cap ended. That breaks the fourth promise: a majority could talk.

Three things fed each other. Admission looked only at processors. A replica put up to 6 MiB into each socket, so ballots and heartbeats waited for seconds. And late data caused more data: relays, exclusions with
their retries, and commands that a dropped site forwarded.

## Method

Seven local nodes with injected delays, in a network namespace whose loopback had an MTU of 1,500. `tc` gave each capped direction an HTB class with a queue of 30 kB. The on-sale at scale 0.2 offers 110,000 operations/s.
Caps lasted 16 s. One run each; the rates are those after the first 3 s.

## Options

| Variant, each on top of the last | All links at 3 Mbit/s | One link | One site's outbound | One site's inbound |
| --- | --- | --- | --- | --- |
| Before (64e049c) | Nothing commits; 88,000 `-UNKNOWN` | Writes of up to 1.7 s | That site fails; 44,000 `-UNKNOWN` | That site fails; 35,000 `-UNKNOWN` |
| The age of the sockets' backlog lowers the limit | 15,000/s, two sites dropped; 45,000 | Up to 1.3 s | 4,100 | 23,000 |
| Instead a send budget; own data before relays; the wait in the header, for admission, closes and relays | 2,000 to 29,000/s; 106,000 | Up to 545 ms | 0 | 957 |
| A cut of 20% a window above 100 ms; the router refuses on a saturated link (a41ef97) | 33,000/s | | | |
| A replica with slow inbound links stands by (a41ef97) | | | | 3,300 |
| A limit on data in flight while the path queues (058babb, chosen) | 37,000/s; 0 | Up to 365 ms | 0 | 150 |

The limiter alone could not work, because relays and resent data do not pass through it. The budget alone made the first column worse: a site that was dropped at the onset forwarded all its commands over one link, and
never caught up. The wait must be in the header, since timely headers ahead of late proposals would make the peers close over those proposals.

With every link at 1 Mbit/s, a41ef97 answered 9,000 operations/s after 7 s, and at 6 Mbit/s between 48,000 and 88,000.

## The local model was too kind

On seven machines with real delays and 20 Mbit/s for each node, a41ef97 still failed almost everything: 79,000 `-UNKNOWN` with five generators. On loopback, TCP's round trip is microseconds, so its window is tiny and every excess shows
as unsent bytes.

My guess was a deep queue in the network, so I limited the data in flight above twice the base round trip. It changed nothing: 110,000 `-UNKNOWN`. `ss` showed a queue of only 100 ms, and 10 to 20% retransmissions. BBR
ignores loss, and kept the router full.

Loss alone is no signal, because random loss does not fall with the load, and BBR carries the full load at 1% of it. Loss together with a raised round trip is. The data in flight is then held to the delivery rate times 9/8 of the base round trip,
which keeps the router's queue short, as TCP Vegas does. The same cap then gave about 41,000 operations/s at 220 ms, with almost no retransmission, and 6,493 `-UNKNOWN` at the onset. The rule for deep queues stays, and has only a model's test.
Switching to CUBIC under loss was the alternative; I did not build it, because CUBIC carried 8,000 operations/s at 1% loss.

That version stopped the local cluster for good, even after the cap. I had taken the data in flight from `TCP_INFO` as sent minus retransmitted minus acknowledged. The likely cause is that a packet which the local queue drops counts as sent twice,
so the figure never returns to zero; the target also had no floor for a round trip near zero. It now comes from `SIOCOUTQ`, and the target has a floor. I changed both at once. The figures for real machines predate these two changes and the
early end of the limit on a path without a queue.

## The independent check broke it again

Its load was transactions of 1 kB in deep pipelines, and writes stopped for up to 29 s ([finding 18](../reviews/independent-check.md)). My own load was smooth, and never had 300 kB to send at once. Three causes, fixed in 40180ee:

| Cause | Change | Longest time without a success, in four runs |
| --- | --- | --- |
| An empty socket had no budget, so one frame could take seconds. Its receiver heard nothing meanwhile, dropped the site, and the congestion was forgotten | The budget is at most 200 ms of the link's rate | 3.7 s |
| At 1 Mbit/s, headers and votes take much of the link | Flushes every 12.5 ms while links are slow | 5.5 s; no clear gain |
| The burst in flight needed 2.4 s. The others closed over it after 500 ms, or a stall or a new scheme sealed it, and it was sent twice more | 3 s of allowance, and no new scheme, while links are slow | 4.8 s; 1.0 s after the change of the test network below |

The remaining long gaps came with connections that were silent for 2.5 s. Loopback passed segments of 64 kB to a queue of 30 kB, which dropped them whole; with `gso_max_segs 1` no connection timed out. My earlier local runs had
the same flaw. The second and third changes were not measured apart after that correction.

The second check showed that the parent commit also passes two of those seeds on the corrected network, so they prove less than I thought; on seed 16 the longest gap fell from 2.8 to 0.64 s. It found two more faults
([findings 20 and 21](../reviews/independent-check.md)). Under `leader`, the other sites saw only one slow link, and admitted everything; the link to a site's delegate now counts by itself. And I had suppressed the seal after a timeout while links
are slow, although only that seal ends a clock error; that condition is removed. The wait of proposals that are not yet forwarded to a delegate is still not measured.

The simulator found one more fault in 60,000 seeds (750058868). I had also skipped messages while the replica's own window was full, and then a vote log grew faster than it was sent, so a replica never became ready. That cause was
[confirmed later](../reviews/liveness-findings.md#seed-750058868).

## Every site must commit

Findings 18 and 20 were still open: with every link at 125 kB/s under `leader`, some nodes missed the check's limit of 10 s. My guess was unfair admission. That was only the first of several causes.
Each row is `-long -nodes-per-site 1 -rounds limit-all -link-rate 125000` with the scheme forced to `leader`, mostly on seeds 21 and 35, three or four runs at a time on 14 cores. The figure is the time from the limit until every node has committed.

| Variant, each on top of the last | Runs | Seconds | What the slow runs showed |
| --- | --- | --- | --- |
| Before (7d41f70) | 2 | 11.4, 12.0 | The probe was refused as often as the heavy pipelines |
| [Fair admission](admission.md#fairness-between-connections); a limit below 512 on slow links; the wait for a delegate's link counts (dffaf29) | 4 | 3.4 to **12.4** | The leader could issue about 2 MB, which needs 16 s. Even a seal waits for it, because a census needs what its members voted on |
| Proposals are paced by the send budget (dd27f22) | 7 | 3.3 to 7.6 | Frames of 50 to 90 kB took over 200 ms, so sites were dropped as silent. A dropped site then forwarded 300 kB at once, outlasted its lease, and gave 200 `-UNKNOWN`s a second |
| A partial frame is a sign of life; forwarding has a budget (ce7c33d) | 6 | 3.3 to **11.6** | Forwarded proposals piled up unissued at the leader, which reported no delay |
| The delegate reports that wait; the pause starts at 100 ms instead of 200; keys count as bytes | 8 | 2.2 to 6.7 | A seal returned 130 requests a site at once, past admission, and caused a second seal |
| Such requests are refused | 12 | 1.9 to **10.4** | One site was 280 ms behind at the onset. At the former rate that was about 1.4 MB, and three links relayed the same bytes to it |
| A lagging voter stands by, and light flows pass a saturated link (3804855) | 9 | 2.9 to 5.2 | |

These are few runs, and the slow case was rare in each row, so the later rows rest on the traces more than on the ranges. The rounds with a kill or a wipe count by their first probe.

The principle that I had missed is that a request can be refused and a proposal cannot. Admission counts requests and reacts within 50 ms, so a burst was already in the log before it reacted.

Pacing strictly by the budget was considered and not built. The links' budgets are zero at different moments, so the second lowest is almost always zero, and a short stall of two far links would stop a healthy site.
The minimum of 4 KiB a flush avoids both, and lets an excess show as a link delay.

The simulator found two more faults:

- **Pacing deadlocked** sites that are each other's delegates (seeds 780008718 and 780009557). Each waited for its own delegate before it issued the others' proposals. Only requests wait for the delegate now. The next 98,000 seeds passed.
- **A dropped site never rejoined on saturated links**, before this work too. Readiness required that no peer had a backlog. A replica is now also ready after 1.5 s within 500 ms of every peer. The same trace showed three sites
  standing by at once because all links were slow, so that rule now compares inbound with outbound delay.

### With real round trips

The injected delays leave TCP a round trip of microseconds. To see slow start and loss recovery, seven network namespaces were joined by TUN devices, and a small program delayed, dropped and rate-limited their packets, with an MTU of 1,500 and a queue of 100 ms.
It gave the same 41,000 operations/s at 20 Mbit/s as real machines had. The on-sale ran at scale 0.2 with a generator in each namespace.

| Condition; one run each, on a machine that lost time to other guests | 7d41f70 | 7db4e18 |
| --- | --- | --- |
| A step from idle to the full load: refusals last | 8 s | 3 s |
| 0.1% loss: mean write, ms | 183 to 281 | 191 to 218 |
| 1% loss: operations a second | 26,000 to 84,000 | 58,000 to 116,000 |
| 20 Mbit/s for each node: operations a second after 5 s | 34,000 to 46,000 | 36,000 to 43,000 |
| Slowest write, and `-UNKNOWN`s | 2.5 s, 173 | 1.5 s, 0 |

The step from idle is refused in part, with either version. The runs on real machines that began at the full load had an MTU of 60,000, and so a first window 40 times as large.

### Large values

The [independent check](../reviews/independent-check.md) found two faults of these changes.

- **One slow frame kept its site live for as long as it took**, and the healthy sites stalled for up to 4.5 s (finding 25). A bound of 500 ms on that wait (77a0986) cut their slowest write to 631 ms in four runs, but made another case worse (finding 28).
  With every link at 125 kB/s, one write of 900 kB then stopped all sites for 7 to 9 s instead of 0.8. The likely cause is that the others relay a dropped site's value to each other. Waiting whenever two peers had slow frames still gave 8 s in three runs.
  The bound is removed, so finding 25 stayed open as the smaller outage, until [both were fixed](peer-delay.md#a-slow-message).
- **Refusing every old aborted attempt also refused large values** (finding 26). On the TUN network that happened even without a rate limit, because a megabyte in slow start is excluded once. Only attempts that end with their epoch are refused now.

Four writes of 1 MB in a row, beside a light load, with their times in seconds:

| Rate of each node | 7d41f70 | 7db4e18 | After, two runs |
| --- | --- | --- | --- |
| Unlimited | 1.9 with five new epochs, then 0.2 | Refused, then 0.2 to 0.3 | 1.1 to 1.3, then 0.2 to 0.4 |
| 100 Mbit/s | All four failed, with 18 new epochs | Three refused, then 1.4 | 1.4 to 2.3; one of eight refused |

A value was then still one frame. It now [travels in chunks](large-payloads.md).

## Cost

Measuring a link takes two system calls for each message. With one, a41ef97 and its parent both took 0.131 to 0.133 CPU seconds per 1,000 writes at the full load on one machine, in three runs each.

Pacing did not slow bulk loads on unlimited links. With `redis-benchmark` at one site, in three alternating runs, values of 1 MB took 28 to 29 writes/s before and after, and values of 100 bytes 45,000 to 51,000 against 49,000 to 50,000.
Values of 20 kB took 1,390 to 1,424 against 1,335 to 1,374.

At the full load on one machine, in seven alternating runs each, 7d41f70 and 7db4e18 both took 0.125 to 0.128 CPU seconds per 1,000 writes. Cold writes averaged 1.10 to 1.19 floors before and 1.09 to 1.19 after.
Two runs before and one after refused commands, on hosts that lost time.

## Not solved

- The onset takes about 3 s, since the first round trips of excess are already sent. A bottleneck that drops packets without queueing them looks like random loss.
- One flush may still propose 768 KiB, if the links were fast just before. At 125 kB/s that takes 6 s.
- Several relays send a lagging site the same bytes. Splitting them would shorten its catch-up.
- A retry's timestamp is in the future, so its wait for a link is underestimated by its lead.
