# Stale keys survived two interrupted imports

## Symptom

Found by a model that tested the fixes of transfers. An import was interrupted, the source's values changed, and the next import was interrupted earlier. The source then lost 5,000 keys.
`--stale-keys delete` left about 2,600 of them, and exited 0.

## Cause

[Only a key that is as the import stored it](import-deletes-keys-of-another-source.md) is deleted. The second job recorded only its own values, so those of the first counted as clients' writes.

## Fix

The scan for stale keys also collects the source's keys that are still as the previous job stored them, and the new job records their hashes too. That costs up to 8 more bytes a key.
A run with `--stale-keys keep` scans for them too. At first it did not, and an interrupted one passed nothing on.

## Test

`TestImportDeletesOnlyWhatItsSourceStored`.
