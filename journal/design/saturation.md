# Saturation

This continues [admission.md](admission.md) and [wakeups.md](wakeups.md), and replaces their step delay and their rule for a second thread.

## Problem

The booking workload was refused while half of the cores idled, and overload without any fault gave `-NOQUORUM` and `-UNKNOWN`. Three causes were visible in the code:

- The limiter steered the mean step length to 4 ms. Preemption and bursts raise that too, and no limit cures them.
- A step executed everything that had become executable. After one late site that can exceed the silence timeout of 200 ms.
- A second thread came after about 120 ms at 80% load, and peers' messages waited for a whole round of client connections.

Local figures are from seven nodes and the generator on 16 cores of a machine with a load average of 20 to 80 from other work, so their differences are weak evidence.
The others are from seven virtual machines of 4 cores, one of which lost 40 to 70% of a core to other guests. Each figure is one run. No run had a wrong answer.

## The limiter's signal

| Signal | Commit | Two shares, local: writes/s | One share, seven machines: writes/s |
| --- | --- | --- | --- |
| Mean step length | e5798d2; 358d835 on the machines | 9,400 | 16,400 |
| The shortest busy period of each 50 ms | 89e5ec7 | 15,800 | |
| Time since the last busy period of at most 4 ms; after 200 ms, 4% less in each window | dbf2efe | 25,700 | |
| The same, with 1.5% for each 200 ms, from the window's peak | 4335265 | 37,400 | 10,400 |
| The same with 25 ms and slices of 5 ms; paused work counts as a stall (chosen) | e1fc474 | 35,300 | 24,400; 25,700 |

The second signal was a wrong guess, and the noise hid why. A model of one loop, now in `partition/limiter_test.go`, showed it at once. Replies admit the next operations, so under a binding
limit the work gathers into one burst a round trip. A burst of 50 ms counted as saturation, although the loop then idled for 100 ms. After a slowdown of 1 s the model stayed at 25,000 of
47,000 operations a second, with a capacity of 60,000. Saturation must therefore outlast a round trip.

In the model, at a capacity of 40,000, decreases of 3, 6 and 10% a window answered 38,000, 36,000 and 34,000. The third row's real decrease was 7%, because it started from the
work in flight just after a step's replies.

The price is latency under overload: the mean write on the machines took 305 ms, against 238 ms.

At three shares the machines answered 21,800 writes a second, and refused the rest with `-OVERLOADED` only. A growth that accelerates while the pressure is low answered 22,500, with a p99 of
1.0 s instead of 0.7 s. It was not kept.

## Time slices

A step pauses its execution, and its completion of barriers, after 5 ms each. A count of proposals would have been deterministic, but a row on disk costs a hundred times one in memory.
The frontier stands still during a pause: otherwise a hot key's queue would advance by one proposal for each pass over the backlog. The stall timeout stands still too,
and a read or an unproposed write that times out then gets `-OVERLOADED`.

The first version (d2ef9c9) had two faults:

1. **It could lose writes.** `advanceStable` assumed that the frontier is never at the end of an epoch with a known successor. With a frozen frontier it took the whole new epoch
   for stable. 600 seeds of the simulator with random pauses had passed; a changed slice length made one of the 200 in the tests fail. After the fix (7c33744), 26,328 seeds passed.
   I had argued that a lower frontier is always safe, without reading every use of it.
2. **It hid a starved replica.** The [standby](slow-replica.md) rule measured the gaps between flushes, which slices remove. The slow machine stayed a voter, and a trace showed it
   pulling every site's limit down to 500. A flush with paused work now ends no stall.

## Threads

Each fiber has an expected duration, from its last runs. Another worker is woken when the queued and running fibers add up to 1 ms for each running worker, so a long step gets
its successor at the poller as it starts. Replication overtakes client connections only after those have run for 2 ms. Strict priority had [lost](admission.md) by its small batches.

| One share, local, alternating | CPU s per 1,000 writes | Mean / p99, floors |
| --- | --- | --- |
| By load | 0.268, 0.273 | 1.17 / 1.50, 1.20 / 1.59 |
| By expected work (chosen) | 0.286, 0.259 | 1.92 / 8.4 with refusals, 1.16 / 1.48 |

In the bad run the generator was starved too: its own p99 lateness was 33 ms, against 4 to 7 ms. These runs show neither a clear gain nor a clear cost.

## Left as it is

- Garbage collection takes 2% of the booking profile and 4% of a hot key's, so `GOGC` is unchanged.
- At 7,000 writes a second, flushes, polls and receptions take about 0.16 of a core at each replica, much of it in system calls. Nothing was tried there.
- One loop takes about 18 µs a write, half of a node's time. A partition therefore ends near 50,000 writes a second, whatever the number of cores. Three shares need several partitions.
- A step from idle to three shares meets TCP's slow start. The link delay then cuts the limit to 400, and it regrows over about 6 s.
- A proposed write that a replica cannot execute within 2.5 s still gets `-UNKNOWN`. In the model, a sudden load of 15 times the capacity stays below 2 s, and one of 23 times reaches 2.54 s.
- A site that sheds regrows more slowly than the others. Just above the capacity, one site had 99.9% of the refusals.
