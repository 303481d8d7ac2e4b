# The cost of an idle node

## Problem

An idle node used 5 to 6% of a core, against a target of 3%, so 994 idle nodes needed over 50 cores. The cost is
wake-ups, at 50 to 120 µs each in a virtual machine. One idle flush causes about 14: its timer, its sync, and six
messages that each wake the receiver twice under injected delay. There were 40 flushes a second.

Figures are the mean CPU of a node in percent of a core, from `scripts/hosts.py report`, on ring7 with
`GOMAXPROCS=2`. The variants of a table ran at the same time, three times, on a 32-core machine with a load average
of 45 to 90 from other work. The same binary gave 5.4 at one time and 10 at another, so compare within a table only.

## The flush interval decides

| Idle interval | Raw wait | An idle scheduler parks in the runtime's poller |
| --- | --- | --- |
| 25 ms | 5.76, 5.46, 5.40 | 6.07, 5.76, 5.59 |
| 100 ms | 3.33, 3.31, 3.19 | 3.15, 3.00, 2.88 |
| 250 ms | 2.81, 2.61, 2.52 | 2.35, 2.19, 2.20 |

A longer interval for every idle partition would slow each write that follows 3 s of silence, and failure detection
with it. So there is a third tier. After 10 s without a request at any site, a change of epoch or a change of links,
a replica is dormant: it flushes every 200 ms and says so in its header, and its peers add that to the silence and
stall timeouts. A peer that is merely awake wakes nobody, or two replicas would keep each other awake.

| Cost of dormancy on ring7 under `auto` | Simulated | Seven processes, one sample each |
| --- | --- | --- |
| First write, by site; the floors are 101 to 152 ms | 160 to 221 ms | 206, 162, 225 ms; the next write 132, 112, 125 ms |
| First read | the floor | |
| Slowest write when a dormant site has just crashed | 256 to 313 ms | |
| Age of a `STALEGET`, beyond the link delays | at most 210 ms | |

The first write needs every origin's close, and a dormant origin sends one early only when the proposal reaches it.
So that write takes up to the round trip to the farthest site.

## The rest

| Variant | 7 nodes | 35 nodes |
| --- | --- | --- |
| Dormancy | 2.60, 2.98, 2.88 | 2.84, 3.25, 3.09 |
| Also fewer probes and heartbeats (chosen) | 2.30, 2.75, 2.57 | 2.39, 2.80, 2.69 |
| Also the parker (4cb4798, removed in 666f206) | 2.21, 2.73, 2.42 | 2.37, 2.74, 2.55 |

- A link with little traffic and a steady round trip is probed once a second, not four times. One deviating sample
  restores the full rate. A node without requests for 10 s sends heartbeats every 700 ms.
- The parker looked best on paper: the runtime's monitor thread and its preemptions of the raw wait were a quarter of
  the idle profile, and a first version with a watchdog period of 1 s went from 6.2 to 4.8. With a safe period of 100 ms,
  and other 100 ms timers in the process, little was left: each runtime timer wakes the monitor thread again.
- Not built: sending probes inside replica messages. Slowing probes and heartbeats to 1 s bounded its gain at an eighth.

## A lightly loaded partition

The guess was that a flush interval which follows the load would remove much of the fixed cost. A configured
interval bounds what that can gain. Seven nodes, the on-sale at scale 0.007, at a load average of 113 to 134:

| `status_interval` | CPU of a node | Cold writes, mean floors |
| --- | --- | --- |
| 2 ms | 18.6, 17.4, 18.2 | 1.068, 1.089, 1.184 |
| 3 ms | 17.6, 16.2, not measured | 1.070, 1.095, 1.190 |
| 5 ms | 16.0, 15.2, 16.0 | 1.088, 1.106, 1.196 |
| 8 ms | 13.6, 13.3, 14.2 | 1.111, 1.127, 1.210 |

5 ms saves 13% of the CPU and costs 0.012 to 0.020 floors, more than the slack of the 1.05 target, so the rule was not
built. On this busy machine late wake-ups had probably lengthened the short intervals already; a quiet one may differ.
