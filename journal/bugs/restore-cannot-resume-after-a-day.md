# A restore could not finish after 24 hours

## Symptom

Known from [the design of the restore phase](../design/restore-phase.md). The cluster then refused clients until it was founded again.

## Cause

The tokens that keep a chunk from being written twice expired after 24 hours.

## Fix

A restoring partition sweeps no tokens, so a restore has no such limit. The tokens can expire as soon as it ends, and [its last fence](superseded-transfer-overwrites-data.md) then refuses delayed chunks.
The limit remains for a restore that an earlier release began, until this one has resumed it.

## Test

`TestRestoreResumesAfterSeveralDays`. `TestJobIsNotResumedAfterItsTokensExpire` now gives its restore the earlier releases' version.
