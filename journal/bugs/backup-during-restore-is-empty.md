# A backup during a restore was empty, with exit status 0

## Symptom

Found by a model that tested backup, restore, import and upgrade. A restore was interrupted while it checked its files. `backup`, `export` and `import` all succeeded while clients were refused.

## Cause

They looked only at the restore's job, which is stored after that check, and only at their start.

## Fix

They also read the restore phase. A backup or export reads it again at its end, and fails if it has changed. A restore accepts a restoring cluster without a job even if it has keys, so that none refuses clients for good.

## Cost

Three more round trips for a backup or an export: 1.3 s instead of 0.9 s for 1,000 keys on ring7.

## Test

`TestTransfersRefuseClusterWithRestoreInAnyStep`.
