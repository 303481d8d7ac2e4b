# Independent check of credits, slot pacing and slow syncs

I compared flow control with `cbe2d2a`, in the node simulator and on real processes. The machine's load average was about 80, and each figure is from one run.

## Finds

All four are fixed, the first [only in part](#intermittent-tests). Each test fails without its fix.

| Trigger | `cbe2d2a` | With the defect | Fixed | Test |
| --- | --- | --- | --- | --- |
| 20,000 `SET`s on one slot, 0.5 s after a processor stall of 1 s (simulated) | No error | 9,858 refused | No error | `TestBulkLoadOfOneSlotSucceedsAfterAProcessorStall` |
| 1,500 `GET`s of another node's value of 1 MB, after short replies | No error | 1,204 refused | No error | `TestRecordedSizesLimitReadsAfterShortReplies` |
| Likewise 3,000 `HGETALL`s of 500 kB, also of a local hash | | 2,152 to 2,445 refused | No error | The same |
| Syncs of 200 ms at seven sites (simulated) | Nearly all writes commit | None for six seconds | Nearly all | `TestOnlySyncsBeyondTheSilenceTimeoutCountAsSlow` |
| 40,000 `EXPIRE`s on one connection (simulated) | 1.2 s | 3.4 s | 2.4 s | `TestCreditsConvergeToTheMeanCost` |

**Pacing.** The rate began at the stalled replica's throughput and grew by 3.5% a window, while each delayed write extended the pacing. It now ends once the replica works for less than a quarter of the time and no peer paces.
I did not build two alternatives. A rate extrapolated from the utilization needs about three round trips, too near the wait of 1 s. An end after some windows without congestion could fire during a steady overload.

**Reply sizes.** Reads take no credits, so nothing had replaced the table of reply sizes for them. It is back for reads alone, keyed by the cost class too. The first pipeline on a long value that the node has never seen can still be refused.

**Slow syncs.** A sync counted as slow from 175 ms, and now does from 225 ms. That has a price: at 210 ms for 9 s, 212 writes get `-UNKNOWN` instead of 3 (365 in `cbe2d2a`), and at 240 ms 618 instead of 119 (1,101).
I chose the promise that a connected majority keeps committing.

**Credits.** A reply added at most 32 credits but removed up to an eighth, so a few slow executions outweighed many fast ones. Its weight is now in proportion to its cost.
The remaining slowdown follows from the bound of 8,192 measured units in flight. On real processes, before the fix, 50,000 `EXPIRE`s took 1.26 s instead of 0.95, and a first 1,000 took two round trips instead of one.

## What held

- Eight connections pipelined scripts and `INCR`s through a kill, a pause, a network partition and a slot move. None hung or saw a reordered reply, and each ended with 300 commands in one round trip.
  Errors and blocking pops leaked no credit either. Credits belong to the connection, and are returned in one place.
- `redis-benchmark` had equal rates for `SET`, `INCR` and `GET`, with 500 connections and with 50 pipelines of 100.
- Pipelines of 100,000 `SET`s, of 50,000 `HSET`s, `RPUSH`es and `ZADD`s, and of `APPEND`, `EXPIRE` and `SETRANGE` on values of 1 MB had no error.

## What remains

Seven nodes on two shared cores, with 224,000 `SET`s offered a second, still give `-UNKNOWN` at times: 22 in one run of three with these fixes, and none in three runs just before them.
`cbe2d2a` gave 7,343, and 37,554 `-NOQUORUM`, in one run of two. I did not find the cause.

## Changed tests

| Test | Verdict |
| --- | --- |
| The case `large` of `TestPredictedReplySizeLimitsReadsInFlight`, `TestOnlyAReturnedValueLowersTheRecordedSize`, `TestRecordedSizeDoesNotLimitMetadataReadsOfOneKey` | Their deletion hid the second find. The new test covers them |
| The other tests of recorded sizes, and `TestEachCopyOfALongValueIsCharged` | Weaker: the bound was 32 such writes, and is now the credits, which cheap commands can raise. I could not cause an error with 200 to 600 writes after 300 cheap ones |
| Those of `RENAME`, `RESOLVE` and `GETEX` | Replaced by a bound of 64 instead of 256 or none. The mock backend reports no cost, so they do not cover grown credits |
| `eval_cost_test.go` | Replaced by the tests of measured costs. A first run now reserves 24 units whatever its length |
| `TestWritesAreChargedForTheStoredBytesThatTheyTouch`, `TestStoredLengthsLimitOperationsInFlight`, `TestStalledClientsGiveUpTheirDescriptors` | They follow intended changes |
| Those of the throttle, the queue, the inbox and unknown writes | Only calls changed |
| `TestMovingSlotWithChangingLongValuesFailsNoCommand` | Refactored with equal parameters. No other simulation of `cbe2d2a` changed |
| `TestHotShowLeavesOtherShowsTheirCapacityAndLatency` | It went from seven sites to three, because a site became a learner in one run of fifty. That cause remains, and no test enforces the bound on ring7 |

## Second review

### Hot show at seven sites

`TestHotShowAtSevenSitesDoesNotDelayOtherShows` restores the load and the bounds from before `922a2b91`. Seeds 1 to 60 all met them, so I have no failing seed.
That does not show a fix: at one failure in fifty, 60 runs pass with a probability of 30%.

A pinned seed would not be stable anyway. CI runs seed 1, and a seed replays only at the same commit and Go version, since any change of messages or goroutines alters the later random choices.
So the test uses `ExpectIntermittentFailure`. It always requires right answers and timely replies of the booking load, but enforces the bounds only with `ONETRIP_STRICT=1`. The three-site test enforces its own as before.

### Long values

The gap is in the product, so a test cannot restore the bound. `TestLongValuesOfAnotherNodeLimitWritesInFlight` has the bound of `cbe2d2a`, 32 writes of 1 MiB, and is expected to fail.
With the initial credits 64 are in flight, and after 64 cheap writes 1,036, in each of 30 runs. `cbe2d2a` held the bound for values that the node had seen, so for those this is a regression.

### Intermittent tests

I ran the nine new node simulations with the overlay and flags of `make simulation`, on seeds 1 to 18. Eight had no unexpected result, which excludes only frequent failures.
Fifteen unit tests of flow control had the same result in ten runs on one core.

`TestBulkLoadOfOneSlotSucceedsAfterAProcessorStall` got `-OVERLOADED` on 2 of 18 seeds, so an unrelated commit could have made it fail in CI. I did not find the cause.
I guessed that the pipeline merely starts too early, but with 0.9 s after the stall instead of 0.5 s, 2 of 100 seeds still failed. With `minUtilization` at 0, 24 of 24 did, so the fix does help.

The simulation keeps its parameters, and that refusal is now an intermittent known issue, which is weaker. `TestDelayedWritesDoNotExtendPacingOfAnIdleReplica` enforces the fix itself, without a seed. To reproduce the refusal:

```sh
ONETRIP_STRICT=1 make simulation SIMULATION_FLAGS='-run BulkLoadOfOneSlot -seed-count 50'
```

### Other changed tests

| Change | Verdict |
| --- | --- |
| `615ddc35`, `TestRule8ReadInBatchFollowsItsPredecessor` | Stricter. It keeps the earlier case, and catches its mutant |
| `615ddc35`, the mutation of `limitLowerEnd` | Acceptable. No test changed, and the unit test catches the mutant by the rule's own invariant, with a lower end 62 s too late. But the mutation no longer shows that a client needs this limit. I did not verify that rule S8 is what masks it |
| `68f15b49`, `step_limit.txt` | Sound. The case of 1,000 colliding keys now ends within the limit, after 821,072 steps and 2.2 ms. That is 2.7 ns a step, against 3.9 for a plain loop, so it is not undercharged. 4,000 keys reach the limit in 5.2 ms. The added case covers the new charge of `GetField`: without its reads it takes 452,076 steps. The bounds on time and heap are unchanged |

## The regressions' causes

| Regression | Cause | Fix | Result, simulated |
| --- | --- | --- | --- |
| A bulk load after a stall | Not pacing, as both reviews assumed: no replica refused the pipeline. One command that had waited out the stall was refused a second after its dispatch. That started a throttle with 100 credits on an idle partition | A refusal of a command from before the throttle dates from its dispatch | 0 of 60 seeds fail, from 2 of 30 |
| A learner beside a hot show | A backlog counted as a stall, and near saturation backlogs differ far more than speeds do. The higher threshold applied only while a peer paced | That threshold is deleted. A backlog counts only while most other voters are half idle, and so could take the site's clients | 0 of 20 seeds fail. At the earlier rate of one in fifty that proves little, but the trigger can no longer hold |
| Long writes to another node | No table had their sizes | A write of one key is charged the size that the node recorded when it forwarded the value, or a read of it | 32 in flight, from 64 and 1,036. A value that the node has never seen, or a write under a token, is still bounded only by the credits |
| 40,000 `EXPIRE`s | The credits covered 82 ms of execution, less than a round trip, so the replicas idled between windows | They cover 200 ms | 1.62 to 1.67 s, from 2.30. `SET`s take 1.23 to 1.28 s. The rest is the growth from 64 credits |

Admission counts a measured command's first unit twice. Correcting that gained at most 3% on the `EXPIRE`s, and was not kept.
