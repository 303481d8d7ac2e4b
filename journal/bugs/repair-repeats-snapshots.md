# A repaired node installs one snapshot after another

**Found** by a model that tested the storage, and in [a run of 75 minutes](../design/booking-measurements.md).

**Symptom.** A wiped node with the settings of 256 MiB installed three snapshots in 68 s under 12 MB/s of writes, and never stayed ready.
With values of 1 MB it reached 410 MiB, and 299 MiB after a restart without load.

| Cause | Fix | Test |
| --- | --- | --- |
| Each 768 KiB of a transfer's changes became a sublevel. A read probes every sublevel, and an iterator holds a block of each | The loader writes larger layers, and merges them four at a time in the background. `Finish` cancels the merges, so that it stays short | `store.TestChangesOfLongTransferLeaveFewSublevels`, which had 61 |
| Peers kept the last 8 to 16 s of log for a receiver. That is too little for a slow installation, and exceeds a small node's bound, at which all of it is discarded | The receiver reports the position that its stream has reached, and the peers keep the log above it | `sim.TestSlowInstallationNeedsNoSecondSnapshot`, `replica.TestFloorFollowsThePositionOfASnapshotTransfer` |
| A receiver had the bound of a lagging site, although discarding its log only causes another snapshot | Until it is ready, the bound is `MaxRetainedBytes`. That is more only on small nodes, by less than a factor of two | The simulator's seeds |
| A transfer that began during a stall continued after it, and its installation emptied the row table | It is cancelled once the log has passed its first position | `partition.TestTransferIsCancelledOnceTheLogHasReachedItsStart` |

With the first and the last fix, that node installed one snapshot, and with the long values it reached 133 and 84 MiB.

The simulator draws a `RetainedBytes` of 1 again, which [had been raised](../design/simulator.md) because of endless snapshots. Before the second and third fixes
3 of 500 seeds failed, and after them none of 4,000. Its `MaxRetainedBytes` is the default. The bound itself remains: a receiver must
install its snapshot and catch up before its peers have logged that much.

**Cost.** The receiver writes its changes once more for each fourfold growth. A message from a replica that needs a snapshot has one more position.

**Not explained.** The long run was not repeated. The second and fourth causes fit its transfers within 20 s of an installation. Its 14 failures with
`unexpected EOF` fit a receiver that fell 64 MiB behind the changes, which only the sender logs. A transfer still restarts from its beginning then.
