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
