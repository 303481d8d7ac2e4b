# Inputs of transactions filled the healthy disks while a site was down

Row C6, script `inputs_fill_disks_while_site_is_down`. A model that tested resource limits found it.

## How it showed

With one site down and 3 MB of data, scripts that read a bitmap of 125 KB and wrote another partition filled each healthy disk at about 70 MB/s.

## Cause

An input row is deleted only below the truncation position of every participant. That position waits for an absent site until the log reaches its limit,
and such a call adds a few hundred bytes of log.

## Fix

The limit now counts the inputs of the pieces that the site has yet to execute. It counts those of all participants, since a partition with small inputs retains its partner's large ones.

Counting every input above the truncation position was rejected. Healthy sites flush their stores up to 8 s apart, which at that rate exceeds the limit,
so one that lagged by a moment would have needed a snapshot.

The count is in memory, so a restart of all healthy replicas allows one more limit. Rebuilding it would read every input row at each start.

Cost: under large inputs an absent site needs a snapshot sooner. Any truncation position is safe, so the fix is not gated.

## Tests

`sim.TestInputsForAnAbsentSiteAreBounded`, `replica.TestExecutedInputsDoNotEndTheRetentionForAConnectedSite` and `TestInputRetentionCountsThePiecesAboveAPosition`.
