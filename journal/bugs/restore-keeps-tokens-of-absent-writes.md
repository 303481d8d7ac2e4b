# A restore kept the tokens of writes that the backup lacks

Row W3, script `restore_keeps_tokens_of_absent_writes`. **Found by** a model that tested the backups.

**Symptom.** A cluster's keys were deleted, and an earlier backup was restored into it. `RESOLVE` of a later sale replied `committed`, although the restored counter lacked it.

**Cause.** The check for an empty cluster counted only keys.

**Fix.** It also reads the rows of all slots, and refuses a cluster with a client's token that the backup's snapshot lacks. The others are replaced, so a backup can be restored twice. Deleting the tokens was rejected: a duplicate that is still in flight could then run twice.

**Cost.** One read of an empty cluster, unless it was initialized with `--for-restore` and so has had no client.

**Test.** `backup.TestRestoreRefusesClusterWithTokensOfDeletedKeys`.
