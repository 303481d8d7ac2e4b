# Three failures during a planned switch refused commands elsewhere

Found by a model that tested the core.

## Symptom

With round trips of 330 ms, three of seven sites were killed during `scheme set leaderless`. Recovery took about twice as long as without the switch, and reads at the other sites got `-NOQUORUM` in 3 of 5 trials.

## Cause

The failover's epoch was chosen first, and restarted the stall timeout. The dead sites were not its voters, so they no longer counted as failed. The planned epoch needed them, and waited a whole timeout for its seal.

## Fix

An epoch is sealed at once if it cannot commit without disconnected voters that a successor has dropped. The original case then had no error in 5 trials, and its slowest read took 1.74 s.

## Test

`TestPlannedEpochOfFailedVotersIsSealedEarly`. Its slowest operations take 411 to 660 ms, against 819 to 1,156 ms before.

## Switches to and from `leader`

A model that tested the fix saw `-UNKNOWN` once more, in a switch to `leader`. A sweep of the crash's time in the simulator showed three more ways in which seals ran one after another:

| Case | Slowest operation | Now |
| --- | --- | --- |
| The planned epoch's leader is dead. Its seal waited for the failover's epoch, although the earlier epoch was being sealed | 2.12 s at 330 ms | 1.63 s |
| The earlier epoch's leader is dead. The short timeout looked only at the latest epoch | 2.34 s at 330 ms | 1.68 s |
| Only the planned epoch was sealed. That counted as a stall without a failure, so the earlier one waited for a doubled timeout | 1.33 s on ring7 | 0.41 s |

An epoch that needs failed voters is now sealed at once if it has a successor, or if an earlier one is being sealed. Earlier epochs that have lost voters join a seal.
The cost is a needless seal if those voters return within a round trip.

On real processes with round trips of 420 ms, a switch from `leader` gave `-UNKNOWN` in 6 of 10 trials, and in none afterwards. A switch to `leader` gave none with either build.
A leader's failure takes about five round trips without any switch, so from about 500 ms it still exceeds the request timeout.

Tests: `TestFailureDuringSwitchSealsBothEpochsTogether` and `TestEarlierEpochJoinsTheSealOfAPlannedOne`.
The new rule also covers the case of `TestEpochOfRestartedVoterIsSealedEarly`, so the mutation of the short timeout after a restart survived it. `TestStalledEpochOfRestartedVotersIsSealedEarly` catches that one now.
