# A joining node reopened a completed restore

**Found** by a model that tested the operator's tools, at c749b63. [The check for a first-release restore](upgrade-breaks-unfinished-transfer.md) caused it. No release has it.

**Symptom.** A restore was killed after it had admitted clients. The cluster later grew, and its original nodes were removed. When one node was then rebuilt, every node refused all commands, until the original backup was restored again.

**Cause.** A node with an empty disk raises the restore phase to 1 if the restore's record is unfinished. It ignored that the record had all rows loaded, and relied on the phase being 2 by then.
But a new partition began at phase 0, so the cluster's phase fell when the last original partition was retired.

**Fix.** A loaded restore needs no raise. A new partition also takes the first partition's last even phase, which covers the records of 387382e, since those do not show the loading.
It takes no odd phase, because a restore that ends during the founding could leave it refusing clients.

**Cost.** One read for each new partition.

**Tests.** `transfer.TestJoiningNodeDoesNotReopenLoadedRestore` and `nodesim.TestRestorePhaseOutlivesOriginalPartitions`.
