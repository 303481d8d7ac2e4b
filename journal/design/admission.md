# Admission under overload

## Problem

With only fixed bounds (65,536 requests a replica), overload filled every queue until requests timed out. One round
of the event loop then took longer than the silence timeout, so sites suspected each other.

## First options

Ring7, seven nodes pinned to seven cores, the on-sale for 10 s, one run each, on a machine with a load average of 17 to
35 from other work. Those cores serve about 190,000 operations/s. Scale 0.4 offers 220,000 and scale 0.8 offers 440,000.

| Variant | 0.4: answered/s, refused | 0.8: answered/s | 0.8: `-UNKNOWN` | Epochs |
| --- | --- | --- | --- | --- |
| Fixed bounds only | not run | 195,000, at a mean of 1.9 s for writes | 237,000 | 12 |
| Refuse at once above a limit that falls by 1/8 while the loop is saturated (9b6eca4) | 187,000, 15% | 132,000; 190,000 in a second run | 62,000 | 13 |
| Wait up to 1 s above a limit of 350 ms times the throughput (7dba237) | 216,000, 2% | 85,000 | 75,000 | 21 |
| Wait up to 1 s above the limit that falls by 1/8 | 181,000, 18% | 110,000, and 50,000 in the last second | 0 | 3 |

No run had a wrong answer. Saturation is measured as the time between the loop's steps. Latency would be the wrong
signal: it also rises when a site fails, and nothing should be refused then.

The last of these answered every request definitely, but it sank to its minimum: reading and refusing requests kept the loop's
steps far apart whatever the limit was. It also reacted only after 250 ms, and only to its own node, although six sevenths of a replica's
writes are admitted elsewhere.

## Second options

Seven machines of 4 cores with delays in the network, one node each, generators on other machines. The normal load is 110,000
operations/s. One run each; the machines lost 0 to 18% of their time to other guests unless stated.

| Variant | Offered | Answered each second | Mean write | New epochs |
| --- | --- | --- | --- | --- |
| The first choice | 8 times | 73,000 to 115,000 after two seconds | 420 to 540 ms | 4 |
| Client connections at low priority; a limit that is always on; peers' delays in the header; delay = time-weighted step length | 8 times | 75,000 to 99,000 after two seconds | 200 to 260 ms | 1 |
| Delay = mean step length; two machines lost 40% of their time | 4 times | 99,000 to 181,000 | 180 to 330 ms | 6 |
| The same with those two replaced | 4 times | 183,000 to 275,000 | 170 to 250 ms | 0 |

The time-weighted length was the wrong guess. It is what an arriving input waits, but on a virtual machine it mostly measures
preemption, which no limit cures. A preempted loop catches up with many short steps, and a saturated one has only long ones.

## Choice

- The limit counts keys and kibibytes in flight. It rests at 8,192, grows by at most 12% in 50 ms, and steers two delays to their targets: the
  step length of this replica and of the second slowest voter, and that of the slowest voter.
- A client that slows down, such as a bulk load, waits for up to 1 s and gets no error. Once the queue has overflowed, it is cut to an
  eighth of the limit, so the admitted requests stay fast. The inbox refuses the rest on the client's fiber, not on the loop.
- Each partition has its own limit, with a minimum of 512, so a hot one does not starve a cold one on the same node.
- The scheduler adds a thread at 80% load, not at 100%. With a threshold of 95%, three runs at twice the normal load took 1.51, 1.83 and 2.16 floors, against
  1.16, 1.40 and 1.53 with 70%, for about 10% less CPU. Those runs were disturbed by a starved machine; see [the standby](slow-replica.md).

A refusal still costs about 7 µs on these machines, against about 35 µs for an answered operation over all replicas. Refusing before the
command is compiled and routed would save about half of that, and is not built.

## A stall after an overload

The independent check overloaded partitions with transactions of 1,000 keys, and one then committed almost nothing for 18 s. The log showed
a census before each gap, so the guess was the census, which did take about 40 map lookups for each retained key (now two). A profile
showed otherwise: 97% was the prefetch of rows. A proposal became a candidate for execution once for each of its keys, and its whole payload was decoded for
each candidacy. It is now a candidate once.

## Priority for replication, built and removed

The second options ran client connections at low priority (c4e60f5), which the first round had named as the root cause. It was never measured
by itself, and it was wrong. On one 32-core machine with 35 nodes at the full load, about 86% busy, it turned a slow cluster into one that shed. The likely cause is that a
replica which always runs first works in smaller batches. Runs of 12 s on an empty cluster, alternating, on a machine with 0 to 3% of stolen time:

| Variant | Cold writes | CPU s per 1,000 writes | Wide-area copies |
| --- | --- | --- | --- |
| Before the second options (c89c766) | 1.23 / 2.3, 1.29 / 2.0 | 0.134, 0.136 | 1.26, 1.32 |
| Low priority | 1.44 / 2.7, 2.12 / 6.2 | 0.141, 0.147 | 1.40, 1.61 |
| The same without the rows' lookahead, and without relays on jittery links | 1.81 / 5.8, 1.50 / 4.2 | 0.138, 0.134 | 1.17, 1.18 |
| The last with one run queue (chosen) | 1.38 / 2.2, 1.13 / 1.5 | 0.139, 0.125 | 1.15, 1.17 |

It did not help under overload either. Seven nodes with two cores each, at six times the normal load for 14 s, answered 126,000 to 249,000 operations a second with it, and
130,000 to 263,000 without. One worker, a limit four times as tolerant, and a flush interval of 5 ms each changed nothing clear at the full load.

The lookahead (`Announce`, cd930a7) took 5.8% of the profile and 2.2% off execution, and had shown no gain in a cluster, so it is removed too.

## A starved node under overload

On 35 machines at four times the rates, one replica [stood by](slow-replica.md), and 445,000 commands at its site had no reply within 5 s. Seven local nodes reproduced it,
with one of them confined to a core that it shared with a busy loop. Its replica no longer throttled the others, so its backlog grew, and each step took all of it.
The node meanwhile forwarded every command to another site, which refused most. Replies and heartbeats queued behind replication on one connection, the router's leases
expired, and the connections reached their limit on commands in flight and were no longer read.

Four times the load for 14 s, one run each unless stated, on a machine with other work:

| Variant | At the starved site: timed out, `-UNKNOWN`, `-NOQUORUM` | Its slowest write | Goodput from the fourth second |
| --- | --- | --- | --- |
| Before; two runs | 325,000, 39,000, 56,000; 9,000, 139,000, 313,000 | Over 5 s | 137,000 to 182,000 |
| A throttle in the router, and 256 KiB for each turn of a peer's reader | 95,000, 107,000, 287,000 | Over 5 s | 178,000 to 218,000 |
| The same, and at most 256 KiB of messages in a step of a replica that does not serve (chosen) | 0, 0, 0 | 2.4 s at the onset, then under 0.6 s | 171,000 to 221,000 |

I expected the throttle to be the cure, since refusing and forwarding were 41% of the starved node's profile and its replica 27%. It only raised the goodput. What broke the bound
was the length of single steps, not their share of the time. The throttle and the larger read were not measured apart.

Stopping execution during a standby was the earlier plan. It was not built: a bounded step gives way just as well, and needs no rule for when to resume.

Messages that wait in the driver are invisible to the core, which would have counted itself as current for `STALEGET`, and as ready to vote, while seconds behind. The driver
therefore reports them, and they count as a peer's backlog does.

The throttle first fell to 1/64 and grew by 1.5 a tick. That took longer than the replica's 500 ms of shedding, so the long queue returned two seconds after the onset. It now
falls to 1/16 and doubles.

## Twice the rates on shared machines

At twice the rates on 35 machines, 1 to 10% of the commands were refused although the nodes used only 1.2 of their 4 cores. I suspected the limiter's target, or too few workers. In
alternating windows of 10 s, about 40 for each variant, with latency measured at the replicas:

| Variant | Mean write, floors | Refused a second and partition |
| --- | --- | --- |
| Unchanged | 1.32 | 12,500 |
| Three workers | 1.32 | 18,000 |
| Twice the target delays | 1.33 | 13,200 |
| Both | 1.35 | 14,200 |

Neither helps. A log of the limiters showed steps of 0.6 to 1.5 ms on undisturbed machines and 10 to 35 ms on starved ones. The refusals were at the starved replicas, and at the
neighbours that took their clients. These runs still had [BBR's stalls](congestion-control.md).

## Fairness between connections

The queue was first in, first out, and both the inbox and the throttle refused without regard to the connection. A client with four commands was refused as often as the pipelines that caused the overload,
and [missed the check's limit](slow-links.md#every-site-must-commit) for a commit.

The queue is now deficit round robin over sessions, which costs nothing while no operation waits. The inbox no longer refuses for admission, because it does not know the sessions, and the throttle has since taken over its job of
cheap refusal. A profile showed no cost of refusing on the loop. Round robin starts requests out of their order of arrival, which the replica's list of timeouts had assumed: one was answered after 3.4 s instead of 2.5 (finding 23), and the list is now kept sorted.
A second queue for light sessions was the alternative. It needs a rule that keeps a session's order across both queues, and does nothing between heavy ones.

For the throttle I built three rules. Seven nodes on 20 cores with other work, eight times the on-sale at scale 0.2, means of ten seconds; three runs each, alternating with 7d41f70:

| Variant | Writes a second | Reads a second | Mean write, ms |
| --- | --- | --- | --- |
| 7d41f70, in all 15 runs | 57,000 to 84,000 | 153,000 to 226,000 | 169 to 183 |
| An equal quota for each session; each may queue 8 (dffaf29) | 62,000 to 75,000 | 78,000 to 93,000 | 202 to 216 |
| The same, with the queue bounded at twice its length (9bd03db) | 63,000 to 77,000 | 79,000 to 95,000 | 192 to 207 |
| Proportional, but half of that quota is protected | 57,000 to 66,000 | 121,000 to 141,000 | 192 to 200 |
| The same with half the queue (8599d16, chosen) | 53,000 to 58,000 | 118,000 to 128,000 | 183 to 192 |
| The same with no protection | 57,000 to 61,000 | 139,000 to 147,000 | 173 to 182 |

Equal quotas halved the reads, because the generator's read connections are its busiest, and a read costs far less than a write. The other rows are within this machine's noise, so the choice was measured again on 32 idle cores, in four alternating runs:

| Commit | Writes a second | Reads a second | Mean write, ms | Before the overload |
| --- | --- | --- | --- | --- |
| 7d41f70 | 107,000 to 142,000 | 289,000 to 379,000 | 167 to 171 | 129.5 to 131.1 |
| 8599d16 | 122,000 to 134,000 | 261,000 to 284,000 | 173 to 178 | 129.6 to 129.9 |

Fairness therefore costs about 13% of the operations under this overload, all of them reads, and 7 ms. The generator's connections for hot keys are light, so hot writes rise from 5% to about 14% of the writes.
Weighting a write by its true cost would return the reads, at the expense of writes. I did not build that, since a refused booking costs more than a refused read.
