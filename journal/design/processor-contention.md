# Batching under processor contention

## Problem

245 nodes on 32 cores took 2.2 floors, because each wanted a fifth of a core for 210 writes a second. The profile of such a node is flat:
the loop 25%, polls and wake-ups 19%, receiving 11%, sending 10%, the log 9%, the Go scheduler and its monitor 10%.

## What a longer interval gains

Seven nodes, the on-sale at 210 writes/s, all variants at once, one run at a load average of 58:

| Flush interval; poll interval | Cores a node | Switches/s | Cold writes, mean floors |
| --- | --- | --- | --- |
| 2 ms; 0.5 ms | 0.190 | 1,760 | 1.041 |
| 8 ms; 0.5 ms | 0.152 | 1,460 | 1.095 |
| 8 ms; 2 ms | 0.138 | 1,150 | 1.104 |
| 8 ms; 4 ms | 0.127 | 930 | 1.113 |

So no fixed default meets both 1.05 floors with spare cores and a tenth of a core without.

## Choice

The scheduler measures how late its timer wakes it. The *batching interval* is 20 times the mean beyond 0.1 ms. It replaces
`status_interval` if it is longer, and sockets are polled about twice in it. Two bounds apply:

- A twelfth of the round trip to a majority, so that a cluster without delays is not slowed.
- The time in which the process uses 1.5 ms of CPU, so that a node above 0.75 of a core, whose fixed costs are small, is not slowed.

An interval that follows the load or the cluster's size was rejected: it would slow nodes that have cores to spare.

Smaller changes: the scheduler's watchdog is a timerfd that polls postpone, the router ticks on a fiber, only the coordinator's
sweep has a timer, and a delayed link no longer registers its socket after each read (450 to 90 `epoll_ctl` calls a second).
The first and the last together took a node from 0.137 to 0.124 of a core, in one pair.

## Measurements

Before (a6d6653) and after (596dce5, with `unsynced-flushes.md`). Seven nodes, both builds at once, three runs on 16 cores that other jobs saturated:

| | 210 writes/s, before | After | 1,050 writes/s, before | After |
| --- | --- | --- | --- | --- |
| Cores a node | 0.123, 0.145, 0.165 | 0.102, 0.108, 0.112 | 0.172, 0.201, 0.230 | 0.145, 0.151, 0.166 |
| Cold writes, mean floors | 1.16, 1.18, 1.11 | 1.18, 1.21, 1.17 | 1.18, 1.20, 1.14 | 1.20, 1.23, 1.19 |
| Third run, a second: switches | 1,600 | 950 | 1,880 | 1,100 |
| System calls | 5,730 | 3,260 | 7,860 | 4,390 |
| Syncs | 222 | 68 | 288 | 106 |
| Socket writes | 778 | 644 | 1,535 | 1,051 |

**This is a counterexample to the design.** When other programs cause the contention, batching does not relieve it, and writes are 0.02 to 0.06 floors slower.

245 nodes, the on-sale at scale 0.05, 20 s, one run each:

| Build | Other jobs | Cores a node | Cold writes, mean / p99 | The generator's own lateness |
| --- | --- | --- | --- | --- |
| Batching, and a sync in every flush | 8 cores | 0.071 | 1.94 / 4.1 | 33 ms |
| With flushes that have no sync (ee9b0cb) | None; a profiler ran for 3 s | 0.098 | 1.24 / 1.59 | 2.6 ms |

**The target of 1.15 is missed.** In the second run 18% of the machine was idle, and reads took 1.19 floors. Kernel workers still took all of the
processor that completes the disk's writes, so spreading that work is the next thing to try.

## Not built

- Delivering delayed frames with slack at the next wake-up. It would speed up only the emulation: a real packet wakes its receiver.
- Fewer searches by the planner. Noisy delays make it search again and again, which was 6% of the 245 nodes' CPU.
- The runtime preempts the polling worker 50 times a second, and wakes another thread each time. I found no supported way to prevent that.

The rule above was later replaced: see [the batching interval](batching-interval.md).
