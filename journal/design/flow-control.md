# One window at the pace of a majority

This replaces the limiter, slow start, the slot pacer and the reserve for a returning replica, of [admission.md](admission.md) and [hot-slot-isolation.md](hot-slot-isolation.md).

## Problem

One replica whose executor saturated lowered the limit of every site. With three of seven nodes stalled, 30 to 42% of the writes were refused, although the commit protocol needs none of them.
Four controllers acted on the same backlog, each with its own measure of it.

A prototype had one signal, the time for which the oldest decided proposal had waited, and one window that the fourth highest stable position released. It refused nothing under emulated stalls.
On 35 machines it took 11.8 floors at twice the load, against 3.7 before, and 6.0 against 2.8 with carts.

## Why the prototype collapsed

Three sites of three nodes on three cores, with `holdload --rate 12000` on a fourth, reproduced it at the first attempt:

| | Writes, floors | Errors in 14 s |
| --- | --- | --- |
| 06045ccd | 2.1 / 4.2 | 152,000 `-OVERLOADED`, all in the first 4 s |
| The prototype | 20.4 / 29.4 | 568,000 `-OVERLOADED`, 119,000 `-NOQUORUM`, 49,000 `-UNKNOWN` |

- **Its signal was blind.** It read 0 while steps took 340 ms and fibers waited 530 ms for a thread. A step that executes all it has leaves no decided proposal, however long it takes. The window grew to 174,000 units.
- **It redirected clients into sites that were as saturated,** which then took censuses and lost voters.
- A release by the stable position also lets one piece that waits for an input hold the charge of all later operations. I did not measure that by itself.

## Design

Package `partition/flowcontrol` is pure, and has its limits in one file. [The manual](../../docs/overload.md#admission) has the rules.

| Part | Choice | Reason |
| --- | --- | --- |
| Signal | The length of the replica's cycle of work, bounded by the growth of its lag, plus the wait of the node's fibers | It covers the loop, the executor and the front end. Waits for sites and inputs leave the replica idle, and so do not count |
| Majority | The fourth lowest of the headers' delays | It uses the wire field of the step delay, so it works beside 06045ccd |
| Release | At the own reply, then gradually over 40 ms plus the majority's delay beyond the own | It needs no clock or position. A gradual release is a pacer without a rate to estimate |
| Size | Each released unit changes it by a gain | The loop gain is then independent of the capacity and the round trip |
| Hot slots | A slot with over an eighth of the cost in flight gets less overdraft, and a high share of such slots lowers the target | It replaces the slot pacer and the reserve |
| Queue | 1 s until a refusal, then 100 ms | A bulk load must get no error, and only a refusal shows that clients do not slow down |

## What I tried

Real processes ran on 2 or 3 cores of a machine with a load average of 25 to 47, so single runs show only large effects. The node simulator is deterministic.

| Attempt | Result | Change |
| --- | --- | --- |
| A growth that doubles every 250 ms after an excess | At twice the capacity the window swung between 73 and 46,000 units every 4 s: 7.8 / 20 floors, with `-UNKNOWN` | The growth is slowest at the rate of the last excess, and there is no slow start while shedding |
| A decrease for as long as the delay shows | The delay outlasts the backlog by a round trip, so the window fell to its minimum | It stays above the recent rate times the round trip |
| Shedding ends 500 ms after the queue empties | The router's throttle kept the queue empty, and then refilled it to 12,000 for 1.5 s, every few seconds | It ends when half of the window is unused |
| A slower growth of the router's throttle | No gain once shedding lasted | Reverted |
| The cycle alone as the signal | 100 ms at a true backlog of 30: commits prolong a cycle | Bounded by the lag |
| The lag above that of the last idle step | 10 ms at a true backlog of 300: the frontier stands still during a cycle, so its last step looks idle | The base needs two idle steps |
| Arrivals pass while at most eight slots wait | The hot slot passed whenever a quiet operation was the only one waiting; 255 quiet writes refused | Costs in flight by slot |
| Growth by the square root of the size, for fairness | A factor that equalizes 10,000 units is far too much for 130. One site kept a quarter of the others' window | Growth divided by the site's share of the writes |
| Counting the backlog delay toward the wait of 1 s | A closed loop with 0.8 s of work was refused | Reverted |
| A short queue by length alone | Connections that mix a hot slot with others waited 1.1 s: p99 of 8.9 floors in the simulator | 100 ms by time too: 2.5 |
| Redirecting clients at 80 ms above twice the majority's delay | 3,000 to 6,000 `-UNKNOWN` in the first 2 s of an overload, in three runs; none in two runs without it | See [slow-replicas-keep-voting.md](slow-replicas-keep-voting.md) |
| Shedding also starts once the demand has risen for a second | It ended the long queue of a slight overload early. But a closed loop whose workers started over 4 s looked the same, and then stayed refused: 670,000 refusals, against none before | Removed; it is in 771c6c44 |
| Growth only by releases | Scans that waited for the clock filled an idle replica's window, which then refused a `GET` | A window that is full for 250 ms without a delay grows by time |
| Each site picks its target alone | A site that had not shed kept the higher target and displaced the others: 1.35 floors beside a hot show | The lower targets apply once a majority is saturated |
| Hot slots by their share of the cost, or of the refusals | Reads of seat maps made a general overload look like a hot show: p99 of 3.4 to 5.2 floors, against 2.7 | By their share of the starts |
| A decrease in proportion to the excess alone | The delay settled at 1.5 to 2.5 times its target, since growth outweighed a small excess | Growth fades toward the target, and a small excess undoes it |
| An overdraft in proportion to a small window | Four times the loop gain: 1,870 to 2,600 writes in single seconds | Constant: 2,170 to 2,390 |
| Own target of 100 ms before shedding | With three nodes stalled, the replica that took over another's clients shrank its window in each burst | 300 ms; see below |
| The wait of fibers closes the window above 600 ms | Starved nodes committed nothing | It counts up to 300 ms |

The other shows beside a hot one, in the simulator. The tests require 1.2 floors and 4,347 writes a second at three sites, and 1.22 and 4,208 at seven:

| Variant | Three sites: floors; writes a second | Seven sites |
| --- | --- | --- |
| The slot pacer | 1.165 / 1.22; 4,569 | 1.177 / 1.37; 4,641 |
| Target 15 ms | 1.28 / 1.53; 4,599 | 1.42 / 1.81; 4,848 |
| 6 ms, released over 20 ms | 1.23 / 1.49; 4,489 | 1.26 / 1.71; 4,617 |
| 6 ms, over 40 ms | 1.18 / 1.33; 4,358 | 1.26 / 1.65; 4,653 |
| 6 ms, over 80 ms | 1.175 / 1.30; 4,367 | 1.21 / 1.48; 4,526 |
| 3 ms, with the lowest sample instead of the mean | 1.23 / 1.45; 4,574 | 1.35 / 1.73; 4,794 |
| 7.4 ms, and the hot slot discounts the others' cost (chosen); three seeds | 1.17 / 1.25 to 1.27; 4,378 to 4,402 | 1.19 to 1.20 / 1.43 to 1.46; 4,519 to 4,550 |

Before that last change, each read of a seat map stopped the hot slot for a round trip, and no single target passed both tests. The window serves a hot show 2 to 4% less than the pacer did.

## Results

An idle 32-core machine, ring7, `holdload` for 17 s, of which the last 7 s count. One run each, alternating, at 771c6c44, which also has the redirection, the verdicts and the batching by load:

| Case | 06045ccd: writes a second; floors; commands refused | 771c6c44 |
| --- | --- | --- |
| One share | 1.085 / 1.35; none | 1.101 / 1.36; none. The window is unused, and the batching has since been reduced |
| Eight shares | 108,000; 1.73 / 3.43; 60% | 121,000; 1.52 / 2.30; 58% |
| Six shares, 80% on one show | 123,000; 1.42 / 1.84; 40% | 138,000; 1.52 / 2.00; 32% |
| 35 nodes, the full load | 118,000; 7.6 / 14.0; 25% | 149,000; 1.96 / 4.96; 0.3% |
| 35 nodes, 1.5 times that; the generator starves too | 139,000; 47 / 68 | 150,000; 35 / 49 |
| Three shares, three nodes stalled | 1.87 / 5.8; 4.6%, and 39% in the first 10 s | 1.95 / 5.3; 3.3%, and 1.7% in the first 10 s |

No run had an error other than `-OVERLOADED`. The last case again, for 16 s of which 10 count:

| Targets before shedding: the majority's; the own | Floors | Writes refused after 6 s | Commands refused in all |
| --- | --- | --- | --- |
| 25; 100 ms, three runs | 2.10 to 2.20 / 5.7 to 6.6 | 0, 22,000, 71,000 | 62,000 to 732,000 |
| 25; 300 ms, two runs | 1.94 to 1.96 / 5.3 | 0 | 22,000, 31,000 |
| 50; 300 ms, one run | 2.00 / 5.4 | 0 | 0 |

I chose 40 and 300 ms, since 50 ms failed `TestOverloadedClusterUsesItsCapacityAtALowLatency`. That pair was not measured on real processes.

Admission had 686 lines, and has about 870 with its package comments. So the aim of half the lines is missed: four controllers became one, but that one has three sets of targets and a growth with five terms.

## Tests that changed

| Deleted | Replacement, in `flowcontrol` unless stated |
| --- | --- |
| `TestAdmissionIgnoresLatencyAndPauses` | `TestFailoverAndPauseDelayNoStart`, `TestOperationsThatWaitForAnotherSiteDoNotBlockTheWindow` |
| `TestLoopThatCatchesUpAfterEachPreemptionKeepsItsLimit`, `TestLimitFollowsEachDelay` | `TestBacklogDelayCountsOnlyStandingWaitsForProcessors`, `TestEachDelayShrinksTheWindowUntilItEnds`. The window is back after 3 s, not 2 s |
| `TestLongLinkDelayStopsAdmissionWithinOneWindow`, `TestSlowLinksLowerTheLimitBelowItsMinimum` | `TestLongLinkDelayLowersTheRateOfStartsWithinTwoRoundTrips`, which is weaker by design; `TestEachDelayShrinksTheWindowUntilItEnds`. `TestSaturatedLinksGiveOnlyOverloaded` is unchanged |
| `TestAdmissionDelaysThenShedsWhileSaturated`, `TestRisingDemandWaitsOneSecondBeforeItIsShed` | `TestOperationsWaitOneSecondBeforeSheddingBegins`. `TestSlightOverloadKeepsNoLongQueueAfterItsFirstRefusal` and `TestClosedLoopIsSlowedDownWithoutRefusals` are new |
| `TestAdmissionRefusesOperationsBeyondItsQueue`, `TestAdmissionCountsKeysAndBytes`, `TestOnlyPromptExecutionsRaiseTheInitialLimit` | `TestBurstOnAnIdlePartitionQueuesTheDocumentedCount`, `TestWindowCountsCosts`, `TestOnlyPromptExecutionsRaiseTheInitialSize` |
| `TestLoopThatIsBehindAdmitsOnlyWhatItCanFinish` | `TestReplicaFarBehindStartsNothing`, `TestOperationStartsOnlyIfTheBacklogLeavesItTime` |
| `TestQuietSlotStartsWhileSaturatedProcessorsExceedTheLimit`, `TestReserveIsChargedTheCostThatAStartAdds` | `TestQuietSlotsStartAtOnceWhileAHotSlotFillsTheWindow` |
| `TestLowestLimitAdmitsTheLongValuesOfOneConnection` | `TestWindowAdmitsTheLongValuesOfOneConnectionBeyondItsSize`, in `partition` |
| `TestOnePeerWithLongStepsLowersTheLimit`, `TestSlowestVoterLimitsAdmissionOnlyIfItCannotLeave`, `TestRecoveryOfTheLimitDoesNotOvershootOneSlowSite`, the case of one slow site in `TestGoodputUnderOverloadStaysAtTheCapacity` | They required what the design removes. `TestSlowMinorityDoesNotLimitTheOtherSites`, and a case of six times the capacity |
| `TestBulkLoadLeavesTheSlowestReplicaAShare`, `TestBulkLoadLeavesTwoSlowReplicasAShare` | `TestSlowestSiteCommitsDuringABulkLoadElsewhere` and `TestTwoSlowSitesCommitDuringABulkLoadElsewhere`, in `nodesim` |
| `TestOverloadOfAllSitesCausesNoFallbackRoute`, `TestFallbackRouteLastsAsLongAsTheLag` | The tests of redirection |
| `TestCapacityIsReservedOnlyWhileShedding`, and the two tests of an idle slot pacer | Their mechanisms are gone. `TestPausedSiteCatchesUpUnderOverload` and `TestBulkLoadOfOneSlotSucceedsAfterAProcessorStall`, in `nodesim`, are unchanged |

The other tests of the queue and of the two models moved with their bounds. `TestSustainedOverloadKeepsGoodputAndLatency` is new, and `TestStarvedReplicaOfThreeRefusesNoCommandElsewhere` is no longer expected to fail.

## What remains

[stable-overload.md](stable-overload.md) has the later changes, among them the waiting reads and the causes of refusals.

- **Three stalled nodes give 1.95 / 5.3 floors, not 1.45 / 3.0.** Flow control is idle there: the majority's delay is 1 ms. The node that runs half of the time takes 3.2 to 3.4 floors although it only forwards, and the other two 1.9 to 2.3. That is the front end's CPU and the stalls themselves.
- **The onset of an overload takes up to 10 floors,** for 1 to 2 s at twice the capacity and for longer just above it. The long queue fills before the first refusal, and delays the other partitions' replies on the same connections.
  No measure at the replica separates that from a bulk load. A connection could state that it prefers waiting; or the front end could, since it sees whether a client sends while its replies are outstanding.
- **Goodput in the simulator's general overload is 80%** of that of saturated processors, whose p99 is 5 floors; a target of 35 ms gives 84%. Its one slow thread has long steps at any load. I did not measure the peak of real processes.
- **A machine on which the generator starves too** shows no delay at its nodes, since the kernel gives them their share. The signal omits the kernel's run queue on purpose: stolen time looks the same.
- When a bulk load saturates two slower replicas, a few commands of their sites fail before the redirection.
- Reads of evicted rows are refused at once while the disk is behind, also those of a client that waits for its replies. They should wait in the queue: `canStart` needs the operation, not only its slot.
- A coordinator whose refunds are late does not slow the other sites. A flag in the header could count as a small excess.
- The router's throttle remains a second loop. Without it the front end compiles and forwards every refused command, which alone saturated two cores at twice the capacity.
  The replica's own refusals in `pacing.go` and `request.go`, and the router's for links, do not pass `shedOperation` yet.
