# A slow replica keeps voting, and redirects its clients

## Problem

A replica with a slow processor or disk [became a learner](slow-replica.md). That lengthened most sites' nearest majority, cost an epoch at each change, and was impossible with three sites or after two
failures. On 35 shared machines, two partitions ran on five voters. The causes of a learner period had grown exemptions for returning replicas, and three other mechanisms also moved clients.

A vote needs the log, the closes and the clock, but no execution. What a slow replica does delay is its own clients, and through its closes every write.

## Design

| Rule | Where |
| --- | --- |
| A replica *redirects* its clients once that would have saved more latency than it costs, and only if a faster majority serves | `consensus/liveness` |
| It closes its own streams 300 ms ahead meanwhile. The lead ends with the redirection, and pauses while the replica has a request | `getCloseLead` |
| It hands over the coordination, starts ballots last, and the planner ignores its stalls | `selectCoordinator`, `getRank`, `getRelevantStalls` |
| Seals and readiness use the *decided* position, through which every proposal is committed or aborted | `progress.go` |
| Sessions spread over the two nearest sites. A transaction prefers a site without a slow replica, and as a last resort uses a slow one | `selectFallbackLink`, `selectSite` |
| The survivors close a failed origin's streams ahead, and end an overdue stream of a planned switch | `chooseClose` |

None of this affects safety: any close is safe, and routes change as before, once a flow has drained. Cluster version 3 adds the decided position to a replica's header and the
redirected partitions to a router's. The flag `isRedirecting` needs no version, since 06045ccd ignores unknown flags.

`returning.go`, `lag.go`, the backlog in the stall meter and `estimateBacklogDuration` are deleted. A replica still becomes a learner for slow links or a wrong clock, and for two new causes:
a pinned preset needs it and it stalls, or its unexecuted proposals outgrow its memory. A voter cannot leave its backlog [at its peers](catch-up-memory.md).

## Method

Most figures are from the node simulation: ring7, the booking load, one core a node at four times the standard costs, 12 s of which the first 4 are not counted, and one seed.
Stalls have a mean of 20 ms. Pairs are the writes' mean / p99 in floors. A simulated node's front end shares that core, so it overstates what a slow node adds to forwarded commands.

| Case | 06045ccd | Now, with the [window](flow-control.md) |
| --- | --- | --- |
| No fault, 0.05 shares | 1.04 / 1.23 | 1.04 / 1.23 |
| Three nodes stalled for 50, 25 and 10%, 0.07 shares | 1.48 / 3.18 | 1.40 / 3.23 |
| The same at 0.1 shares | 1.70 / 4.43, two learners | 1.51 / 3.77 |
| The same at 0.25 shares, an overload, for 8 s | 2.27 / 5.42 for 18,777 writes | 2.25 / 5.55 for as many |
| One processor 3.5 times slower | 1.23 / 2.18; the others up to 1.25 | 1.19 / 2.41; the others up to 1.07 |
| The same with three sites | 35,165 refused, 15,059 of them elsewhere | None refused; 7.7 floors at that site |
| Five sites of three nodes, three stalled, a tenth of carts | 1.57 / 5.48 | 1.47 / 4.64 |
| Three sites of three nodes, one stalled at each, with carts | 2.75 / 12.0 | 2.58 / 9.57, one refused |

So the mean gains, and the p99 mostly does not: it is that of the slow site's own clients, whose node still forwards their commands.

## Each change by itself

| Change | Case | Without | With |
| --- | --- | --- | --- |
| Closing ahead | Protocol simulator, one site with syncs of 120 ms: mean at the others | 244 ms | 144 ms, as with a learner |
| A redirecting replica runs after congested connections | One slow processor, at that site | 5.82 floors | 1.98 |
| The planner ignores its stalls | The same | 6.08, and 2,142 refused | 1.98, and none |
| No relay of a running site during a catch-up | A site returns after 15 s: it votes; it serves | 5.6 s; 16.5 s | 3.2 s; 10.6 s, of which 1.7 s is the shorter hold of a non-voter |
| Closing ahead of a failed origin | Writes 0.4 s after the coordinator's crash | 230 ms | 135 ms |
| Ending its stream in a superseded epoch | Slowest write, a crash during a planned switch beside three stalled nodes | 640 to 719 ms | 328 to 357 ms |
| Ending an overdue stream | Protocol simulator, a crash just before the switch time | 430 ms | 317 ms |

The planner's stalls were a feedback loop. A deprioritized replica stalls, so `auto` gave it a delegate, under which every flush has a record. That starved it further, until it lost its vote.

The long failovers beside stalled nodes were not caused by the stalls. Those make the planner switch every few seconds, and a site that died during a switch never ended its streams.

## What failed

- **A fixed threshold,** 400 ms of saving for 0.1 s. On 21 shared machines, backlogs of 200 to 460 ms came and went within a second, often at several replicas together. Many of 26 redirections
  in two overloaded runs followed such a burst, and lasted 2 to 4 s. The threshold is now the cost of a redirection of the shortest duration, as in the ski rental problem.
- **That rule alone** took 1.3 s for a replica that a bulk load left behind, whose commands then timed out, and over 3 s for recurring stalls, by when the planner had chosen a delegate. Both now have a direct condition.
- **Comparing with the best peer.** Routers go to the nearest, so the replica compares with that.
- **Each replica smoothing only its own stalls.** Two slow replicas then each found the other faster, and neither returned for the majority. All now report the same value, and a return is final.
- **Lowering only the executor's priority** gained nothing: 5.82 floors.
- **Dropping a failed site by a planned switch** lowered the slowest write of some sites by 30 to 50 ms, and the mean during the failover from 1.22 to 1.19 floors. It delays the end of the old epoch
  by two rounds, which `TestTransactionsInFlightAreDecidedWithinASecondOfTheirSitesCrash` does not allow. It is not kept.
- **A higher gain for new offsets,** a sixth of the longest stall, would have ended the 2 to 3 epochs in 17 s on those machines. It failed `TestStutterCostsNoMoreThanAnyMajority`. Offsets now change at most once in 30 s.
- **No relay for a site that has not been heard yet** delayed a successor's first epoch, [as before](return-at-peak.md#not-kept).

## Tests that changed

| Test | Now |
| --- | --- |
| `replica.TestStallingReplicaBecomesLearnerOnlyAfterItsReturnDuration`, `TestPausedExecutionCountsAsAStall`, `peerdelay.TestBacklogCountsOnlyInMean` | Deleted with their mechanisms. `TestBacklogRedirectsClientsAndKeepsTheVote` and `TestMeanIsTheWaitAtARandomInstant` replace them |
| `replica.TestWriteStartsOnlyOnceTheProcessorBacklogLeavesTime` | Deleted. Admission's cause `deadline` has that job, and `nodesim.TestSlowestSiteCommitsDuringABulkLoadElsewhere` allows no `-UNKNOWN` |
| `sim.TestSlowReplicaBecomesLearnerAndReturns` | `TestSlowReplicaKeepsVotingAndDelaysNoOtherSite`, with the same latency limit, and no new epoch |
| `sim.TestSlowReplicasKeepOneSpareSite` | `TestMajorityKeepsServing` |
| `sim.TestLearnerReplicaRefusesWritesAtOnce`, `TestOneOfThreeSlowReplicasReturnsAsTheSpare` | The same checks, with a clock that is ahead as the cause |
| `sim.TestStallingReplicaBecomesLearnerUnderAuto`, `TestMostlyStalledReplica…`, `TestSiteWithLongPauses…`, `TestSlowCoordinator…` | Expect a redirection, or another coordinator, instead of a learner. `submitReadsAndWrites` skips a redirecting site, as a router does |
| `nodesim.TestStarvedReplicaThatHasLostItsVoteBecomesLearner` | `…DelaysNoOtherSite`: it does not vote again, and no write elsewhere exceeds 400 ms |
| `nodesim.TestPausedSiteCatchesUpUnderOverload` | `TestPausedSiteVotesAgainUnderOverload`. It allows 12 s instead of 20 for the vote, **but readiness only 5 s after the overload**: no capacity is reserved for a catch-up any more |
| `sim.TestStalledEpochOfRestartedVotersIsSealedEarly` | Has a second case, and a limit of 480 ms instead of 600, since the faster failover let its mutant pass |
| The two tests of `nodesim/fallback_pause_test.go` | The other sites are farther, so that every session still uses the paused one |
| `promises`: the coverage of `starved-overload` | Counts a redirection too |
| `router`: three tests whose replica returned a refusal's text without its reason | Use the typed replies of package `operation` |

## What remains

- **A site that needs a snapshot votes only after it.** The target is 20 s after an outage of three minutes; the transfer alone took 45 s, and this case was not measured again. To vote during the transfer, a replica must adopt its peers'
  base above its own stable position, and hold proposals that it cannot execute. `adoptBase`, the census and the barrier replies all assume the opposite, so that needs a proof first.
- **Under a lasting overload a returning replica votes, but does not catch up.** It redirects until the load falls, or becomes a learner for its memory and takes a snapshot. Following a peer's checkpoint batches instead of executing would be faster.
- **Execution and voting still share a loop.** Ingestion enqueues keys, small batches and checkpoints run on it, and it waits for a batch after 40 ms. Keeping a voter's backlog in archive form would remove the learner's cause of memory.

[Steady routes](steady-routes.md) later changed the thresholds and the choice of sites, and [lost writes](lost-writes.md) has the writes at a failed node.
