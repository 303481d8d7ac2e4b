# A failed sync of a store's directory panics

**Found** by a model that tested disk faults.

**Symptom.** The node printed a stack trace instead of exiting with status 1 and the cause.

**Cause.** Pebble panics when it cannot sync the directory after moving a marker file, as it does for each new `MANIFEST`.

**Fix.** Pebble gets a file system on which a failed sync of a directory stops the store, and never returns.

**Test.** `store.TestFailedSyncOfGenerationDirectoryIsReported` fails each such sync in turn, and panics without the fix.
