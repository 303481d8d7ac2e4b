# One coordinator, named by the epoch

## Problem

Each replica took itself for the coordinator if it was the first suitable voter among those that it was connected to. Independent checks of 358d835 found two faults on ring7:

- With the link from Tokyo to Mumbai cut, both coordinated. Each attempt at a handover cancels the previous one, so fenced slots were refused for 30 s.
- With Tokyo's delays 15 times longer, it stayed connected and so stayed the sweeper, although the others excluded its proposals. I measured a refund 42.4 s late.

In the simulator, 92 of 600 random sets of cuts ended without exactly one serving coordinator.

## Options

| Option | Outcome |
| --- | --- |
| The first live site of the epoch | Not built. It needs no new field, but a slow site is live, and would take the role back at each rejoin |
| Every replica sweeps rows that are overdue | Not built. It would be the fastest failover, but a mass expiry makes all rows overdue, and then costs seven times as much. It does nothing for handovers |
| A lease that the coordinator renews through the log | Not built. An unused partition could no longer be dormant |
| A field of the configuration, changed by `next(e)` | Chosen |

The field shares a byte with `IsFallback`. An accepted Paxos value in a version 2 log is an encoded configuration with no version of its own, so a new byte would have needed those values rewritten.

## When it changes

Every header tells its receiver how late the receiver's messages arrive. A replica takes the larger lateness of the two directions for each peer, and publishes the one that completes a majority.
That covers slow links in either direction, a slow log and a wrong clock. The coordinator is replaced above 250 ms, half of the lateness at which peers exclude proposals, if some site is three times faster.
Only its own report counts, so a replica that is cut off from it has no opinion. The role stays where it is when the former holder recovers.

Some causes do not show in headers, such as a node that cannot reach the destination of a handover. So the coordinator also resigns when every attempt of the sweep, or of a handover, has failed for 2 s.
The successor is the next suitable site in cyclic order, and not the fastest: otherwise the two fastest would pass the role between them. Ballots start in the same order, so a replaced site is the last to start one.

A sweep that blocks in a disk read never fails. The loop therefore counts its maintenance intervals since the sweep last began a scan or got an answer, and resigns after 20.
A timer would also fire after a pause of the whole process. In a test with three replicas and one read that never returns, no refund came within 20 s without this count.

## One watchdog for every job

At first only the sweep had that count. A handover that blocked, as in a call to its own node whose disk read never returns, kept its coordinator, and with it any
fenced slots. The planner and the comparisons never resigned. Now each job registers a `Watchdog`, reports progress and the results of attempts, and the loop counts for all of them.

| Job | Progress | Blocked after | Why |
| --- | --- | --- | --- |
| Sweep | A scan or an answer | 2 s | Refunds wait for it |
| Planner | An evaluation | 6 s | Three times its longest pause |
| Handover | A scanned row, a sent step, the end of a call | 16 s | A call to a silent node takes that long, and the next replica may then answer |
| Comparison | A keep-alive or an answer | 30 s | Such a call, and the pause of 10 s |

| Option | Outcome |
| --- | --- |
| 2 s for every job | Not built. A change of coordinator cancels a handover's attempt, so a step that takes 3 s at every site would never finish |
| A deadline on each attempt's context | Not built. A disk read ignores it, and one slot can be arbitrarily large |
| A failure is only a lack of progress | Not built. After a failed sweep the next scans skip its rows and find nothing, which is progress |
| The job's timeout for failures too | My first version. It delayed the replacement for a failing handover from 2 s to 16 s, and the test of a failing comparison took 54 s instead of 36 s |

A comparison that the end of its epoch interrupts is no failure, or comparisons would interrupt handovers.
With three replicas in one process, the tests of a blocked planner, a planner with an invalid scheme and a blocked handover took 6.3, 6.3 and 19.6 s, start included, in one run each.
My first test blocked the planner by holding its mutex. The loop takes that mutex for metrics, so the test stopped the whole replica.

## Measurements

Real processes on ring7, on a shared 32-core virtual machine, at a load of about 40 in the later runs. The table has the longest time after a deadline at which a read lacked the refund.

| Version | Fault | Seconds, each run |
| --- | --- | --- |
| 358d835 | Tokyo's delays times 15 | 42.38 |
| The epoch names the coordinator | The same | 0.74, 0.79, 0.95, 0.80; alternating with the next row 0.84, 0.71, 0.83, 0.80 |
| A new coordinator also sweeps at once (chosen) | The same | 0.62, 0.73, 0.82, 0.68 |
| The epoch names the coordinator | Tokyo killed; its delays times 4; Mumbai's times 15 | 0.79; 0.39; 0.14 |

Before the last change, a new coordinator waited for two timers of 100 ms. With the cut link, the longest time without a commit on a moving key was 0.3 s in two runs, with no error.

## Failures

- The first version counted the queues of slow links. A burst then changed the coordinator, and three tests of slow links failed. A replica with slow links now keeps its earlier figure, and resigns if its jobs fail.
- The first two tests of the cut link passed on the old code: one cut before any slot was fenced, and in the other the rivals finished some 20 s late. The test now counts failed attempts, of which the old code had 11 and 12 at the two sites.

## Counterexamples

- A replaced coordinator works on until it learns of the new epoch or loses its majority, so it can still cancel an attempt. Every step remains safe to run twice.
- While the destination of a handover is down, the source's sites resign in turn, which costs a planned switch every few seconds.
- A sweep that fails for a cause that headers do not show is late by the request timeout and the 2 s.
- Slots that are fenced when their handover blocks are refused for the 16 s.
- A scan that skips tombstones for 16 s without finding a row counts as blocked.
- While a majority cannot compute digests, the sites resign in turn, about every 20 s.
