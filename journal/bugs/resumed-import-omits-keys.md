# A resumed import exited 0 without some keys

## Symptom

Found by a model that tested backup, restore, import and upgrade. The keys of an interrupted import were deleted. The same command then reported 30,000 keys, and the cluster had about 22,000.

## Cause

A resumed run trusted the job's progress and the chunks' tokens.

## Fix

At its end, a resumed run compares every key of the source with the cluster, allowing for the expiry and the refunds of the source's own keys. It lists differences, ends the job and exits 1, so the next run writes everything.
Rewriting at once was rejected, because it would silently undo a client's write.

## Cost

A resumed import downloads the slots of its source once.

## Test

`TestResumedImportReportsKeysThatChangedMeanwhile`. `TestFileImport` and `TestRedisImport` expected success with a deleted key. They still require that it stays deleted, and now also the error and a complete next run.
