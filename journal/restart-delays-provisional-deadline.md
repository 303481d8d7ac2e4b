# A node's restart delayed the holds that it had placed while the clocks disagreed

**Found by** a model that read the documented limits. A model that tested the core saw holds 5 to 9 s late after such a repair.

**Symptom.** A node placed a hold under an open interval, and restarted. When the interval closed, the hold's whole duration started again.

**Cause.** The start is a reading of that process's monotonic clock. The coordinator relates it to the present by the process's last probe, which the first probe of its successor replaced.

**Fix.** A node keeps the last reading of 64 ended processes. It gives the same lower bound on the age as before the restart, so no deadline becomes early. It costs about 2 kB.

**What remains.** If every node has restarted, no clock relates the start to the present. Equal disks then fit any start within that interval, and only the latest is never early.
The same lateness remains where another node than the coordinator has the reading, or the start follows the last probe. Passing readings on would need a new probe format, and was not built.
An export has only absolute deadlines, so one from an open interval must give the highest.
A backup keeps the start, but no node of a new cluster has probed its process, so the duration starts again at the restore. A hold that was 19 s old by then ended 18 s late.

**Tests.** `TestProvisionalDeadlineOfRestartedNodeIsSettledOnTime`. `TestRestartedCoordinatorSettlesDeadlineOfRestartedNodeOnTime`, `TestExportedProvisionalDeadlineIsOnTime` and `TestRestoredProvisionalDeadlineIsOnTime` are expected to fail.
