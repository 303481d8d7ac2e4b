# A check of backups under the mixed load

## Problem

Five [salvage bugs](../bugs/salvage-loses-and-splits-transactions.md) were each found by a script that knew its trigger. No test restored a backup of a random history and compared it with the replies.

## Design

Every write of the [mixed load](mixed-load-simulation.md) replies with its object's version, so one read of each object tells which writes a restored cluster has.
The promise of a salvage is parsed from its output. The loss of a partition is drawn: which site lags and for how long, which nodes crash with it, when they return, and whether the others then fail again.

## Results

| Fix that was reverted | Result |
| --- | --- |
| The refusal of splits | Seeds 1 and 3 of the first three fail |
| Rule X25, the logged inputs | Seeds 1 and 2 of the first three fail |
| The time before suspended writes | Seed 3 of the first eight fails |

It found that the first version of rule X25 logged no void attempt. Of 32 seeds of the final version, one found that [a write can be dated before its request](../bugs/write-is-dated-before-its-request.md).

## Limits

It does not check tokens, `--fill-from`, cluster version 1, or writes without a final reply. The other fixes of that row were not reverted.
