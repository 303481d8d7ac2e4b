# Raised bounds and weak tests

A model that wrote none of these changes read them (rows T2, T3 and T5 of the round's list).

## Bounds

Three of the four were expected failures that 9333b73c turned into ordinary tests, so the product had never met the stricter bound.

| Bound | Verdict |
| --- | --- |
| The sweep of 200,000 holds, from 1 to 2.5 s | Right. Any finite rate exceeds a second for some count, so the test now checks the documented 80,000 holds a second in a partition. The target load has 30,000 writes a second in each of five. Only a shared deadline can exceed that, and any command that names a seat ends it on time |
| The queue, from 16,384 to 22,528 | Right. 387382e had 8,192 operations in flight and 16,384 waiting. Now 2,048 and 22,528 are the same 24,576, which `TestAdmissionRefusesOperationsBeyondItsQueue` requires exactly |
| A deadline's margin, from 0 to 15 ms | Right. Without an allowance the upper end equals the expected arrival, so any sync or jitter makes a voter reject the attempt ([the analysis](../bugs/hold-lasts-two-round-trips-too-long.md#what-remains)). The test's fixture also allows 100 ms of transit to the farthest site. `TestHoldIsNotConfirmedOneRoundTripAfterItsDeadline` checks the sum. This verdict is by reading |
| A provisional deadline, to over 10 s | Right for its case. The test reboots all seven nodes, so no monotonic clock spans the 10 s, and the wall clocks were wrong at the start. Any lower bound would end a later hold early. The strict test remains for restarts that spare the coordinator. Lateness where only another node has the reading is [avoidable](../bugs/restart-delays-provisional-deadline.md), and has no test |

## Tests

- The core simulator's `isLate` exempted every position at or below the stable one while any proposal was suspended. It now asks the replica whether that proposal is suspended. A first attempt looked for its row, which is written later, and failed one seed.
- The node simulator's disk now has the [guard against a deadlock](../bugs/test-disk-deadlocks-in-clone.md), from package `crashfs`, which it shares with `disktest`.
- `TestPipelinesAcrossSlotsFailNoCommandWhileSlotsMove` fails 2 of 8 seeds with 589f818b reverted, and still not the first. Every change alters which, so no chosen seed would stay useful.
  It is unchanged. `TestOverlappingReadsOfSeveralPartitionsFailNoCommandWhileSlotsMove` now forces the state behind CI's failure: it fails 20 of 20 seeds without the check of the claims, and 0 of 20 with it.
  Without its pauses it failed only 1 of 8. The other two causes have unit tests and mutations.
- 35ea74a4 retried `-UNKNOWN`, `-NOQUORUM` and `-OVERLOADED` in the test of the permission runbooks, and recorded no cause. It is reverted.
  Without the retries the test passed 36 of 36 runs, with three clusters at a time on one core. The original error was not reproduced, so its cause is still unknown.
- `TestSiteReturnsAtPeakWithoutAffectingOtherSites` is unchanged. Its limit is the target of the design.
