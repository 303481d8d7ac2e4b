# An import test failed when Redis restarted slowly

## Symptom

A model that ran the backup tests with randomly paused processes saw `TestRedisImportDetectsAnotherProcess/restart` fail. The import ended with `connection reset by peer` instead of `its run_id changed`.

## Cause

The test was wrong. Its proxy closed each new connection while Redis restarted, so the restart had to end before the import's retries did. The import rightly wrote no key.

## Fix

The proxy delays new connections until the restart has ended. The expected error is the same.

## Test

With 1.5 s added to the restart, the test failed 3 of 3 runs before the change and none of 10 after it.
