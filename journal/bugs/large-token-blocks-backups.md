# One token made every backup fail

## Symptom

Found by a model that tested commands, tokens and expiry. A transaction with 100,000 error replies stored a token of 8.8 MB, above the 8 MiB of a row stream.

## Cause

Only values counted towards the limit of a reply.

## Fix

A transaction with a token is rolled back if its encoded reply would not fit. For a token that an earlier release stored, a backup keeps the outcome and replaces the reply by an error that says so.
A higher limit was rejected: such a reply can exceed the largest proposal, so the restore would fail instead.

## Test

`TestOversizedTokenOfEarlierReleaseKeepsItsOutcomeInBackup`.
