# An upgrade makes a cluster with an abandoned restore unreadable

**Found by** a model that read the restore's code, and reproduced by one that tested the fixes of the operator's tools.

**Symptom.** A restore on 358d835 was interrupted, and a client's write was acknowledged afterwards, although that release's manual says to wait. The cluster was upgraded, and all wall clocks then advanced by 25 hours.
Clients got `-NOQUORUM`, and `restore`, `backup`, `export` and `backup --salvage` all exited 1. 358d835 no longer served the directories.
Nothing is locked if the restore is resumed within 24 hours of its start, if the upgrade comes later than that, or with an upgrade to 387382e.

**Cause.** The upgrade [raises the restore phase](upgrade-breaks-unfinished-transfer.md). Only a finished restore ends it, and `job.canExpire` refuses to resume one of an earlier release after 24 hours.

**Attempt.** With `canExpire` false for a record without `uncertainty_ns`, the restore resumed, and the backup had all 30,001 keys.
It was not kept. By reading, 387382e saves such a record for a year when it resumes it, but lets its tokens expire, so chunks and their refunds could run twice. The record does not show that history.

**Fix.** The nodes always answered a backup's reads in this state; only the command refused. `backup --salvage --partial-restore` makes those reads if the restore has expired, and says what the result lacks.
The refusals of `restore`, `backup`, `export` and `import` name it. It writes nothing to the cluster, so no chunk runs twice and clients stay refused.
Without the flag a salvage still refuses, since a script would take its [partial result](salvage-of-unfinished-restore.md) for a whole one.

**Cost.** The data must move to a new cluster, and the copy needs a majority of every partition. No format or protocol changed.

**Test.** `transfer.TestUpgradedClusterWithAbandonedRestoreStaysReadable`.
