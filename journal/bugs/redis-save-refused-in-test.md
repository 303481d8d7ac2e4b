# A test failed with "Background save already in progress"

## Symptom

`TestRedisImportDetectsAnotherProcess` failed in a run of `.ci/run` on a fresh clone of 387382e.

## Cause

A Redis replica reports its link as up before the primary's timer has reaped the child process that sent the snapshot. The test's `SAVE` sometimes fell in between.

## Fix

`startReplica` also waits until the primary lists the replica as online and has no save in progress.

## Test

With `--hz 1` added to the servers, which widens the window, the test failed 6 of 6 runs before the change and none of 6 after it.
