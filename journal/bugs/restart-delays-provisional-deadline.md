# A node's restart delayed the holds that it had placed while the clocks disagreed

**Found by** a model that read the documented limits. A model that tested the core saw holds 5 to 9 s late after such a repair.

**Symptom.** A node placed a hold under an open interval, and restarted. When the interval closed, the hold's whole duration started again.

**Cause.** The start is a reading of that process's monotonic clock. The coordinator relates it to the present by the process's last probe, which the first probe of its successor replaced.

**Fix.** A node keeps the last reading of 64 ended processes. It gives the same lower bound on the age as before the restart, so no deadline becomes early. It costs about 2 kB.

**What remains.** If every node has restarted, no clock relates the start to the present. Equal disks then fit any start within that interval, and only the latest is never early.
The same lateness remains where another node than the coordinator has the reading, or the start follows the last probe. Passing readings on would need a new probe format, and was not built.
An export has only absolute deadlines, so one from an open interval must give the highest.

**Backups.** No node of a new cluster has probed the start's process, so the whole duration started again at the restore. That could also put a hold after a counter that should have outlived it.
The node that streams the rows now advances each start by the age that its probes show, and shortens the duration by that age less the rate error. The term names the same end, and its start precedes the restore, so no deadline becomes early.
The shift is in whole milliseconds. Moving all starts to one instant would have given a slot's holds one settlement, which any of them could block. No format changed, and a backup decodes each row that has a deadline.
With three of six clocks 300 s ahead, a hold that was 15 s old at its backup ended 19.7 s late before, and 3.0 s late after. That rest is the time between the backup and its restore.

No restore can recover that time. Let the source's interval be from t to t + 2 h at the backup, and the restore run at t + 20 s.
In one run the backup was at t, and in another at t + 20 s. The files are equal, and ending the hold on time in the first run ends it 20 s early in the second.
The age is also unknown, and counts as zero, if the streaming node has not probed the process since the start. That can [reorder deadlines](backup-reorders-deadlines.md).

**Tests.** `TestProvisionalDeadlineOfRestartedNodeIsSettledOnTime`, `TestRestoredProvisionalDeadlineKeepsItsAgeAtTheBackup`, `TestAdvancedStartsKeepTheirSettlements`, `TestAgeOfAStartIsKnownWhileTheIntervalIsOpen` and `TestBackupAdvancesTheStartOfAProvisionalDeadline`.
`TestRestartedCoordinatorSettlesDeadlineOfRestartedNodeOnTime`, `TestExportedProvisionalDeadlineIsOnTime` and `TestRestoredProvisionalDeadlineIsOnTime` are expected to fail.

**Resolution.** With [bound refunds](../design/refunds-are-bound-to-an-incarnation.md) this lateness changes no final count. It is a documented limit, and those three tests were replaced by tests of its bounds.
