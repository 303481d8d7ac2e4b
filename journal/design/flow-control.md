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
| Hot slots | A slot with over an eighth of the window gets no overdraft, and shedding only such slots lowers the target | It replaces the slot pacer and the reserve |
| Queue | 1 s until a refusal or a steadily rising demand, then 100 ms | A closed loop has a bounded demand, so a bulk load still gets no error |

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
| Redirecting clients at 80 ms above twice the majority's delay | 3,000 to 6,000 `-UNKNOWN` in the first 2 s of an overload, in three runs; none in two runs without it | See the entry on redirection |
| The wait of fibers closes the window above 600 ms | Starved nodes committed nothing | It counts up to 300 ms |

The other shows beside a hot one, in the simulator. The tests require 1.2 floors and 4,347 writes a second at three sites, and 1.22 and 4,208 at seven:

| Variant | Three sites: floors; writes a second | Seven sites |
| --- | --- | --- |
| The slot pacer | 1.165 / 1.22; 4,569 | 1.177 / 1.37; 4,641 |
| Target 15 ms | 1.28 / 1.53; 4,599 | 1.42 / 1.81; 4,848 |
| 6 ms, released over 20 ms | 1.23 / 1.49; 4,489 | 1.26 / 1.71; 4,617 |
| 6 ms, over 40 ms | 1.18 / 1.33; 4,358 | 1.26 / 1.65; 4,653 |
| 6 ms, over 80 ms (chosen) | 1.175 / 1.30; 4,367 | 1.21 / 1.48; 4,526 |
| 3 ms, with the lowest sample instead of the mean | 1.23 / 1.45; 4,574 | 1.35 / 1.73; 4,794 |

So the window serves a hot show 3 to 4% less than the pacer did, at a slightly higher latency of the others.

## Tests that changed

| Deleted | Replacement, in `flowcontrol` unless stated |
| --- | --- |
| `TestAdmissionIgnoresLatencyAndPauses` | `TestFailoverAndPauseDelayNoStart` |
| `TestLoopThatCatchesUpAfterEachPreemptionKeepsItsLimit`, `TestLimitFollowsEachDelay` | `TestBacklogDelayCountsOnlyStandingWaitsForProcessors`, `TestEachDelayShrinksTheWindowUntilItEnds`. The window is back after 3 s, not 2 s |
| `TestLongLinkDelayStopsAdmissionWithinOneWindow`, `TestSlowLinksLowerTheLimitBelowItsMinimum` | `TestLongLinkDelayLowersTheRateOfStartsWithinTwoRoundTrips`, which is weaker by design; `TestEachDelayShrinksTheWindowUntilItEnds`. `TestSaturatedLinksGiveOnlyOverloaded` is unchanged |
| `TestAdmissionDelaysThenShedsWhileSaturated`, `TestRisingDemandWaitsOneSecondBeforeItIsShed` | `TestOperationsWaitOneSecondBeforeSheddingBegins`. Under congestion a rising demand is now shed earlier: `TestSlightOverloadKeepsNoLongQueue`, `TestClosedLoopIsSlowedDownWithoutRefusals` |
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

- The first 1 to 2 s of an overload take up to 10 floors: the initial windows, slow start and the long queue fill before the first refusal.
