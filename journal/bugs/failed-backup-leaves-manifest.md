# A failed backup left its manifest

## Symptom

Found by a model that tested disk faults and power loss. The disk filled up at the manifest, and the repeated command refused the directory as not empty.

## Cause

The list of files to remove had neither of the manifest's names.

## Fix

It has both, and the manifest is removed first.

## Test

`TestBackupFilesAreDurablePrivateAndRemovedAfterFailure`.
