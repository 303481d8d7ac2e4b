# A finished backup was gone after a power loss

## Symptom

Found by a model that tested disk faults and power loss, with `--output backups/DATE` and no `backups` yet.

## Cause

Only the nearest parent of the backup's directory was synced.

## Fix

The directory is created as a data directory is, which syncs the parent of each new ancestor.

## Test

`TestBackupFilesAreDurablePrivateAndRemovedAfterFailure`.
