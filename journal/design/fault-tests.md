# Fault tests on real processes

## Problem

The simulator drives the protocol core, but not the log, the store, the sockets, the router or the
restart after damage. No fault had been applied to the assembled system.

## Design

Every scenario in `test/faults` runs one second into the benchmark's load, and ends with three checks:

| Check | Finds |
| --- | --- |
| The benchmark's history, with its final reads | A stale read, a lost or doubled write, a misdelivered reply |
| The test's own writes, one key each, read at every site | An acknowledged write that is missing, a refused one that appears, an unknown one that sites disagree on |
| Digests of all replicas | A divergence that no read reached |

The scenario is the workload's only "fault", so the final reads wait for it however slow the machine is.
Fixed fault times in a workload file were not used: they cannot wait for an outcome. The soak and the
recovery benchmarks use the same harness, so every figure below comes from a run whose history passed.

The number in a test's name is its fault class:

| Class | Scenario | Class | Scenario |
| --- | --- | --- | --- |
| 1 | Kills while applying and checkpointing | 11 | Writes refused without a majority |
| 2 | Reads at a resumed node | 12 | Pipelines through a forwarding node |
| 3 | All sites crash; some crash while one is paused | 14 | Clock steps with holds |
| 4 | Bit flips and truncation | 15 | Deletes across compaction |
| 5 | A failed disk write | 16 | An origin crashes with many proposals |
| 6 | A wiped or rolled-back voter | 17, 18 | Switches with crashes; cuts and flapping |

SIGKILL keeps the page cache, so these tests do not lose unsynced writes. Class 5 uses `RLIMIT_FSIZE`
on the running node, which fails `write`, not `fdatasync`. There is no slow-disk case. Classes 7 to 10
(interleavings of recoveries and membership changes) need control of single messages, and are not here.

## Recovery times

`go test ./test/faults -run '^$' -bench . -benchtime 1x`: ring7, one node a site, `auto`, the on-sale at
scale 0.05, faults at its peak. A shared 32-core virtual machine with a load average of 30 to 100.
One run each unless several are listed.

| Case | Target | Measured |
| --- | --- | --- |
| Slowest surviving write, tokyo or ireland killed | 1 s | 299 ms, 312 ms; no failed operation |
| Two sites killed; three killed | Keep committing | Slowest write 346 ms; 680 ms; no failed operation |
| Two sites wiped | Nothing lost | Ready after 1.6 s; slowest surviving write 426 ms |
| Four killed, one started: all four sites commit | 2 s | 1,598 ms, of which 202 ms is the process's start |
| Four paused, one resumed | 2 s | 1,003 ms |
| Origin killed with 24,885, 22,248 and 32,465 proposals in flight | Sealed in 1 s | 972, 596 and 408 ms; digests agree |
| Wiped node with 1,000,350 keys | 30 s | 6.0 s; slowest surviving write 235 ms |

The seal time runs until all six survivors report a stable position in a later epoch. It includes up to
100 ms of status age. It rose with the proposals that had left the origin and were committed: 21,663,
2,369 and 0. Ten flaps of one site, a second apart, caused 4 and 5 epochs in two runs.

## Wrong guesses

- The first in-flight benchmark killed the origin 120 ms into a burst of 16,000 writes (sealed in
  935 ms). All were unanswered, but only 1,200 were provably proposed. It now kills when the origin's
  counters show 10,000 unanswered proposals.
- The delete test took a retained size just below the filler's for compaction, but that sample predated
  the last writes. Its own assertion, that a snapshot was installed, failed. It now waits until three
  quarters are discarded.
- The damage test killed a node as soon as a table file existed. Once, on two cores, the flipped bit
  was never reported, while all digests agreed. The likely cause is a table of an unfinished flush,
  which is not part of the store; the files were gone, so this is not confirmed. The test now waits for
  a completed flush, and its assertions are unchanged.

## Soak

`scripts/soak.sh MINUTES SEED` applies rounds of two overlapping faults, on up to three sites each, at
scale 0.01 over 50,000 keys with a 32 MiB cache. The first node is never a victim, so that a leak shows.

| Run | Checked operations | Peak resident MiB of the first node, by sixth | Peak log MiB of any node |
| --- | --- | --- | --- |
| 3 minutes, seed 1 | 1,142,401, no violation | 94, 111, 129, 138, 149, 162 | 17, 17, 18, 17, 21, 20 |
| 4 minutes, seed 2 | 1,475,619, no violation | 97, 103, 125, 139, 135, 135 | 19, 16, 20, 24, 18, 21 |

Memory still rose at the end of the first run. In the second, the live Go heap after a collection was 26,
36, 21 and 19 MB at four times, and resident memory levelled off after 160 s. That fits the store's cache
filling, but only a longer run can show that memory is flat. The soak fails if the peak of its last third
exceeds that of the first two thirds by half, so read the series for a slower leak.

## The 30-minute soaks

Four runs on 8-core machines, of about 4.2 million checked operations each for the three that finished.

| Commit, seed | Result | Peak memory of any node in each five minutes, MiB | Log, MiB |
| --- | --- | --- | --- |
| f70fe67, 11 | Ended after 6 minutes: a node could not bind its port again. The test's ports lay in that machine's ephemeral range. | | |
| f70fe67, 12 | Passed | 154, 154, 161, 157, 156, 162 | 22 to 33 |
| 6bf22af, 11, with other ports | Passed | 171, 151, 173, 170, 182, 167 | 25 to 37 |
| e17d7bb, 13 | Passed | 153, 156, 153, 165, 169, 169 | 22 to 29 |

## A returned node that logged nothing for 45 s

`TestNodeOfEarlierFoundingChangesNothing` failed once in CI. A node of a lost cluster learned of the conflict only from its exchange of memberships, which
picks one of the configuration's nodes at random every 5 s. In that test four of the six are itself or removed, so about one run in fifty had no useful exchange in time.
An operator would have waited as long. The node now logs the conflict when it drops a frame of another founding. The test is unchanged.

## A search for other intermittent failures

The suite was repeated at aa00293, 803f299 and 53e842e. Many runs shared their cores with a second run, to lengthen the stalls.

| What ran | Where | Runs | Failed |
| --- | --- | --- | --- |
| `make test`, with 2 or 4 jobs | 8-core virtual machines, without Chromium | 52 | 1 |
| `make test` | 2-core virtual machines, without Chromium; 19 to 22 minutes each | 4 | 0 |
| `make test`, with 4 jobs and `GOMAXPROCS=32` | 14 cores | 17 | 0 |
| `make mutations` | All three | 9 | 0 |
| `test/faults`, the runs above included | All three | 135 | The same 1 |
| `test/promises` and `test/cli`, likewise | All three | 148 and 158 | 0 |
| `test/monitoring` and `test/clients` with Chromium, likewise | 14 cores | 38 | 0 |
| The property tests of `codec`, `paxos` and `machine`, with 20,000 cases each | 14 cores | 1 | 0 |

No run gave a wrong answer or lost data. The failure was in the harness: `TestGrowingFailsNoWrite` could not bind port 2024 for a new node.
`ReservePorts` locked a block of 200 ports, but probed only those of the first nodes. The holder of the port was not identified; the range
had been moved to 2000-16383 for those machines, so it was probably a service of theirs. `ReservePorts` now probes the whole block.

The assertions that need a random event were also checked for their margin, in three runs each:

| Test | Needs at least one | Least count |
| --- | --- | --- |
| `TestSevenSitesUnderFaults` | Of each of six outcomes | 14, for an ended hold |
| `TestPromisesHoldUnderFaults`, `changes` | Drained request | 14 |
| `TestPromisesHoldUnderFaults`, `faults` | Unknown append; refused stale read | 71; 34 |
| `TestPromisesHoldUnderFaults`, `faults` | Import | The first ended after 10 or 11 s of about 33 |

These counts bound the rate of failures only loosely. At 95% confidence, 72 passes allow one failure in 25 runs of the suite, and 134 allow one in 45 of `test/faults`.

## A cut that missed the delegate

`TestFault18CutFromDelegateStopsNeitherWritesNorRefunds` once timed out in its first epoch, on a machine so busy that its nodes took 1.5 s to listen. It assumed that Singapore leads, but the first scheme
uses the delays measured at the start. The log does not name the leader. With Mumbai made the leader by longer delays, the old test timed out at the same wait. It now waits until Singapore is the delegate, and passes that case too.

Three other tests of that run failed because the whole virtual machine stood still for 80 s.

## A second search

After [a wrong test of the seat map](../bugs/seat-map-test-reads-own-write.md) had failed CI, a model repeated the tests at a7a162a, ecf1307 and b7413be, on 7 cores that several runs shared.
Most runs had 32 Go processors, as in CI. In about 700 runs of single tests, a patched node stalled its log for up to 90 ms about once a second.

| What ran | Runs | Failed |
| --- | --- | --- |
| `test/faults` | 6 of the median test, 9 of `TestHandoverFailsNoCommandAndKeepsEveryKindOfRow` | 0 |
| `test/cli`, `test/clients`, `test/promises`, `test/security`, `examples/booking`, `internal/transfer` | 9 to 17 of each package's median test | 1 |
| `internal/bench` | 26 | 0 |
| The other packages, except `sim`, `synthesis`, `clustertest`, `test/architecture` and `test/monitoring` | 3 to 101 of each test, most of them 26 or 101 | 0 |
| Those five | 1, and more of the slow tests of monitoring | 1 |
| The property tests | 1,500 to 100,000 cases each | 0 |
| 409 mutants, and their tests without the mutation | 11,817 and 8,610; 42 slow mutants ran once | 0 |
| `make simulation` | 2 at a7a162a, and 2 at 9c8dd3f | 0 |

Both failures came from that search's own range of 8 port blocks; the default has 100. The counts exclude only frequent failures: a test that fails one run in fifty usually passes ten.

Two things remain:

- At a7a162a, `TestStepFromATwentiethOfTheLoadIsAnsweredPromptly` did not replay exactly on the deterministic runtime. It had one digest in 14 of 18 runs, and another in 4. The cause is unknown.
  Both schedules take 1.03 / 1.26 floors, against limits of 1.3 / 2.0. The scenario of `TestSeedReplaysExactly` had one digest in 100 runs, and the two runs at 9c8dd3f agreed in all 40 digests.
- The recipe "expired seats are refunded by the hold that takes them" waits 20 ms for a hold of 1 ms, which leaves about 8 ms. It failed 6 of 25 runs with 12 ms, none of 25 with 16 ms, and none of 160 with 20 ms. It is unchanged.

## A third search

After [`verify`](../bugs/verify-fails-during-epoch-switch.md) had failed CI, a model repeated the tests from bce75fd3 to e93ba80b. The 32 cores were shared with other work, at load averages of 50 to 250, and the tests had a lower priority.

| What ran | Runs | Failed |
| --- | --- | --- |
| `test/faults` | 8 | 3 |
| `test/clients` | 4 | 1 |
| `test/cli`, `test/promises`, `test/security`, `test/smoke`, `test/collections`, `test/monitoring`, `internal/backup`, `client`, `examples/booking` | 4 to 8 each | 0 |
| The tests of `import --follow`, the owners topology, `slots top` and `full_size.py` | 12 more | 0 |
| Tests of under 1 s, in some of the packages; and the unit tests that changed up to f1ef2b06 | 10 or 60; 3 to 200 | 0 |
| About 780 mutants outside the two simulators | Each for 2 s, at most 41 times | 0 survived |
| `TestMixedLoadUnderRandomFaults`, seeds 2 to 17 at f1ef2b06 | 16 | 0. The failure of seed 4 at 0d440190 was not traced |
| `make simulation`, twice at once | 187 tests | 0, but [about 25 simulations did not replay](../bugs/simulation-does-not-replay.md) |

The failures, and three more from other runs, all came while the processors were oversubscribed several times. That they need it is inferred, not shown. None of these tests was changed:

| Test | Failure |
| --- | --- |
| `TestSlotMigrationFailsNoCommandAndKeepsEveryKindOfRow` (twice), `TestTransactionsKeepTheirOrderAndFailNoCommandWhileSlotsMove`, `TestTransactionsUseAnotherSiteWhileANodeIsDown` | `-OVERLOADED` |
| `TestRollingUpgradeWithRollback`, `TestFirstUpgradedNodeRefusesNoReadElsewhere` | `-NOQUORUM`. In the second, one of the two remaining voters took a census |
| `TestPhpredisClusterRunsNoPartOfAnInterruptedMultiAtOwners` | Both surviving nodes of the site redirected their clients at about that time. The split `MULTI` is the [known limit](../bugs/phpredis-cluster-splits-multi.md) after a change of masters |
| `TestLibrariesFollowOwnersThroughResizeAndNodeFailure` | redis-py raised a `ClusterError` during the resize. Nodes with different views may have redirected it to each other |

What remains:

- The tests that forbid any refusal fail on a machine that stalls for about a second. Their assertions belong in `nodesim`, and the real processes should check only order and outcomes.
- A simulation's result is fixed at a commit, but each change of the protocol gives it another schedule. [A late refund](../bugs/slow-coordinator-delays-refunds.md), the goodput of
  `TestHotShowLeavesOtherShowsTheirCapacityAndLatency` (4,320 against 4,347) and the coverage of `sim.TestVerdictSeeds` each failed on one schedule. So run the simulations at the very commit that is released.
- The packages under `test/` start about a minute late, behind the unit tests, and `test/clients` then takes almost four. Starting it first would shorten CI, but its clusters would compete with the linker.
