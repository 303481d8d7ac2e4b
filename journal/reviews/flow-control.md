# Independent check of credits, slot pacing and slow syncs

I compared flow control with `cbe2d2a`, in the node simulator and on real processes. The machine's load average was about 80, and each figure is from one run.

## Finds

All four are fixed. Each test fails without its fix.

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
