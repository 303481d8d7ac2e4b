# A new cluster answered as an empty one until its restore began

## Symptom

Known from [the design of the restore phase](../design/restore-phase.md). A client that reconnected after `init` could find a sold seat free.

## Cause

A founded cluster serves. It cannot tell whether a restore will follow: both histories are equal up to that command, and a cluster that starts empty must serve.

## Fix

The founding has to carry the intent. `init --for-restore` founds each partition in a restoring epoch, and the recovery procedure uses it. A damaged backup does not admit clients to such a cluster.
Requiring the flag for every restore would break the released procedure, and restores into `onetrip local`.

## Test

`TestClusterFoundedForRestoreNeverAnswersAsEmpty`.
