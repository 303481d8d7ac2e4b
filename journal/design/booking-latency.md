# Where a booking write's latency goes

One share was at 1.13 / 1.37 floors, against a target of 1.07 / 1.35. On ring7, 0.01 floors is 1.24 ms.

## What the network allows

A write waits for the decision on each earlier proposal on its keys. Tokyo learns of Mumbai's commit through Oregon, up to 36 ms after its own.
A Monte Carlo model of 60,000 writes has the workload's mix and skew, the offsets of `auto`, and no processing time:

| Case | Mean | p99 | Mean / p99 with offsets optimized for this mean |
| --- | --- | --- | --- |
| One share | 1.030 | 1.27 | 1.029 / 1.31 |
| Three times the rate on the same shows | 1.048 | 1.27 | 1.047 / 1.33 |
| Two shares on one show | 1.118 | 1.28 | |

So `auto` is within 0.001 of the best that a local search finds, and has the better tail. It needed no change.

**The sweep joined the shows' queues.** A proposal of 32 rows in deadline order declared the counters of about 13 shows.

| Sweep, in the same model, for three choices of coordinator | Proposals/s | Mean |
| --- | --- | --- |
| In deadline order | 410 | 1.037 to 1.041 |
| Sorted by slot (chosen) | 410 | 1.032 to 1.035 |
| One slot a proposal | 2,500 | 1.028 to 1.032 |

My first version (25ab5fa) sorted by key, and I ran only some of the package's tests. It lost the order of deadlines inside a slot, so a refund could recreate an expired counter. 4b34a27 sorts stably by slot.

## What the implementation adds

`BenchmarkCadence` in `internal/sim` has 1.052 to 1.056 / 1.29 with syncs of 0.2 ms and no processing time. The target thus leaves 2 ms for all processing and the real syncs.

A build with temporary counters ran one share on 16 cores of a machine with a load average of 39. Its mean was 141.5 ms, or 1.142 floors, in one run:

| Part | ms |
| --- | --- |
| The floor | 124.1 |
| Waiting for the origin's flush | 1.05 |
| Building two flushes, with the rest of their steps | 0.6 |
| Two syncs, until their completion is noticed | 2.3 |
| Two deliveries later than the link's delay | 1.2 |
| The rest until the commit, mostly the wait for the voter's flush | 1.9 |
| From commit to execution; conflicts explain about 4.1 | 5.0 |
| The rest: the generator, the connection and the router | 5.3 |

**The target is missed.** No part beyond the conflicts is large. A write passes about ten points at which it waits for a poll or for a running fiber.

| Option | Result |
| --- | --- |
| Start a due flush before the step executes (1431b55, kept) | From a step's start to its record: 0.33, 0.32, 0.67 ms against 0.57, 0.46, 0.97. Until execution: 136.8, 135.1, 157.3 against 138.7, 135.9, 164.5. Other jobs disturbed all three pairs. CPU was within 1% |
| Wake a second thread at 0.25 ms of queued work instead of 1 ms | 1.306 against 1.312 floors for 8% more CPU, in one pair on a saturated machine. Not kept |
| Send proposals during the origin's sync | Not built. It would save one sync, 0.009 floors, for about 38% more messages and an exception to rule 3 |
| Align an origin's flushes with those of its critical peer | Not built. It would save 1 ms, but timers under load are 0.7 ms late |
