# The tests that CI leaves out

Each ran once at 371792a, on 8 cores of a shared virtual machine, most beside another of these runs. None found a wrong answer or a lost write.

## Failures

| Run | Result |
| --- | --- |
| `test/faults -run ManyEvicted -large-value-count 2000` | A node had 567 MiB after the `STALEGET` burst, against a limit of 500. That is the symptom of an [open issue](../bugs/scan-of-long-values-exceeds-memory.md) |
| `test/faults -all-changes`, with the tests and the nodes built with `-race` | `TestSmallCommandsOnLargeValueTakeBoundedMemoryLiveAndInReplay` got `-OVERLOADED` in its pipeline of 8,000 commands. The other 54 tests passed, and no race was reported |
| `test/promises`, seed 13, `limit-inbound-kill` | It passed, but its history shows [`-UNKNOWN` at sites with healthy links](../bugs/slow-inbound-links-stall-other-sites.md), which is open |

The failure under `-race` came while a cluster of at least ten instrumented nodes shared the cores. Alone under `-race` the test passed twice, and without `-race` it passed four times
beside the instrumented clusters. That points to a shortage of processors, for which `-OVERLOADED` is the documented reply. The test is unchanged.

## Passes

The runs of `test/promises` used `-long -nodes-per-site 1`. Their checks of progress used to exempt the limited site and the restarted one. All these runs were without that exemption, and it is removed.

| Run | Result |
| --- | --- |
| All twelve `limit-*` rounds, one for each of the seeds 1 to 6 and 11 to 16 | 1,745,988 operations. The slowest check of progress took 5.9 s of the permitted 10 |
| `-seed 21 -rounds limit-inbound -link-rate 125000 -duration 100s` | Four rounds, 623,655 operations, 4.7 s |
| The same with `-seed 22 -rounds limit-outbound,limit-all-wipe` | Four rounds, 511,452 operations, 2.4 s |
| The two tests that `test/faults -all-changes` adds | Passed, with and without `-race` |
| `test/faults -run Of35 -restart-scale 0.05` | 6,185,514 operations with no error reply. The restart took 105 s |
| `scripts/soak.sh 6 7` | 2,132,074 operations. The peaks were 215 MiB of memory and 22 MiB of log |

## Not run

The limited links with several nodes per site, a soak of 30 minutes, `test/promises` under `-race`, its six `-long` scenarios, the recovery benchmarks,
fuzzing, the deeper explorations and `scripts/walk-operations.sh`.

## The long check

With the code of e96a46a, `test/promises -long` passed all six scenarios with the seeds 21, 31 and 58. Each ran once, without `-duration`, on 10 or 16 cores.

## The independent check

A model that wrote none of the code checked a record of clients' requests at c774074, on seven sites that shared four cores. It ran faults, slot moves, replacements, interrupted restores,
and an upgrade of a loaded, crashed cluster from each release. Among 230,000 acknowledged `SET`s and 113,000 model-checked operations it found no lost write and no wrong answer.
Its checker caught 137 of 155 replies that were falsified on purpose. The record does not cover most promises on resources, security and monitoring.

These were each seen once, and are not reproduced or explained:

- Two `-OVERLOADED` during a rolling restart.
- Six reads at a healthy site got `-NOQUORUM` when three other sites were killed during a switch of the scheme.
- One `-UNKNOWN` at a healthy site, when a link to it was cut during a site's replacement.
- At 3fd41bb, a `SCAN` had one key fewer than the next `DBSIZE`. A refund that created a counter between them would explain it.

## A second pass, at c749b63

Each ran once on 4 cores, most beside other tests. None found a wrong answer, a lost write or a data race.

| Run | Result |
| --- | --- |
| All twelve `limit-*` rounds, with one node a site and the seeds 41 to 44 | Passed, with 1,481,018 operations |
| The two tests of `-all-changes` | Passed |
| `scripts/soak.sh 12 41` | Passed, with 4,045,959 operations, and peaks of 216 MiB of memory and 19 MiB of log |
| `Of35 -restart-scale 0.05` | Failed with refusals and `-UNKNOWN`. A tenth of that load also kept the 4 cores 98% busy; that run failed commands too, and was cut off after 200 s. It passed on 8 cores before, and on 12 cores after the next fixes |
| `test/faults` with the tests and the nodes built with `-race` | 52 passed, and the two below failed. Both passed without `-race` on the same cores |
| `TestHandoverFailsNoCommandAndKeepsEveryKindOfRow` | Its 12 nodes stalled for about 300 ms at a time, and a handover took over 45 s |
| `TestSmallCommandsOnLargeValueTakeBoundedMemoryLiveAndInReplay` | `-OVERLOADED` again, also in one of three further runs alone. Its nodes dropped each other as silent. In a profile, half of a node's CPU was outside Go code, probably in the detector; a plain node needs 0.6 s for that pipeline. |

### Why those two fail under the race detector

The instrumented nodes lack processor time. Both failures repeated on four shared cores, also with `-NOQUORUM`, which is the known issue of starved processors. With plain nodes, each test passed three times of three. Neither was changed.

| | Plain nodes | With `-race` |
| --- | --- | --- |
| A node's CPU time for one `SET` of 1 MiB | 0.01 to 0.15 s | 0.10 to 0.51 s, against a silence timeout of 0.2 s |
| Its page faults | 9 to 148 | 3,000 to 15,000 |
| The receiving node's CPU time for 8,000 `EXPIRE`s | 0.07 to 0.17 s | 1.4 to 1.8 s, while a command may wait 1 s for admission |
| The handover test | 18 to 23 s | About 200 s, with 550 to 810 s of CPU time |

In a race build, Pebble records a stack trace for every table iterator (`fileCacheHandle.addReference`). That took 38% of the CPU time of the node that scanned the moving slots.
The handover was slow and not stuck: its batches went from 3 s to 18 s each, and then its partition's replicas kept dropping each other as silent.

## Runs at efa3e36

All shared one machine. None was repeated.

- `test/promises -long` passed all six scenarios with seeds 31 and 8191, and five with seed 21. **Its `replicas` scenario failed:** two holds were present about 0.3 and 0.4 s after the end of their durations, counted from their replies.
  They were placed while three killed sites were returning, and two of the other four had clocks two hours ahead. That resembles [a known issue](../bugs/restart-delays-provisional-deadline.md); the cause was not traced.
- An independent checker ran 11 profiles on three to nine sites. Ten had no violation. In one, two tokens with a retention of 16 s still deduplicated after 31 and 36 s, in the first replies after an outage of 24 s that `trust-disk` ended. That was not traced.
  Five profiles had 17 failed commands at healthy sites in all, which were not traced either.
- 109 of the 112 scripts for the bugs of 387382e passed. One follows the old manual, and two gave no result.
- Loaded, crashed clusters, backups and exports of both releases opened with every acknowledged write.

## Runs after the fix of the late holds

Each ran once, on seven cores of a shared machine, after [that fix](../bugs/slow-link-delays-holds-of-bare-majority.md).

- `test/promises -long -seed 21 -parallel 4` passed all six scenarios.
- `-seed 31 -parallel 6` passed five. **Its `replicas` scenario failed:** 260 replies took over 4 s, and the first of them was `-UNKNOWN` after 4.05 s. No other promise was violated.
  The test's own timers were up to 446 ms late in that run, which suggests too few cores for six clusters. The cause was not traced.
