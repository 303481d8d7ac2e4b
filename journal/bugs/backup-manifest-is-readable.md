# A backup's manifest was readable by everyone

## Symptom

Found by a model that tested unconfirmed leads in the operator's tools, in an existing directory of mode 0755.

## Cause

It was written by the helper for data directories, which uses the default mode.

## Fix

It is created like the other files, with mode 0600.

## Test

`TestBackupFilesAreDurablePrivateAndRemovedAfterFailure`.
