# A salvage printed a time that was wrong by an hour

**Found by** a model that tested the operator's tools. 387382e has it too.

**Symptom.** Two of five wall clocks were an hour ahead while the cluster started, and were repaired. Later only a replica that lacked the last 100 writes survived.
`backup --salvage` called it complete up to a time after the last backup, which had those writes. The runbook then chooses the salvage. Clocks that were behind gave the opposite mistake.

**Cause.** The printed time was the replica's position, which is on the protocol clock. That clock starts at the median wall clock of the first majority, and returns to the true time by 1 s in 2,000.
A backup's time is from the bounds of the true time.

**Fix.** While a replica serves and the interval is closed, its node measures the offset between the two each second. It stores a change of over 1 s in the store's file `clock-offset`. A salvage subtracts that offset.

| Option, not built | Why not |
| --- | --- |
| Use the survivor's present offset | After a restart without a majority it has none, and with empty peers it has a new one |
| Record positions in each backup | They cannot be compared across partitions, and earlier backups have none |

**Cost.** None with right clocks, which create no file. Otherwise one small synced file every 2,000 s.

**Precision.** About a second. An offset is known only once a replica has served under a closed interval, so a store that never has, or one that an earlier release wrote last, is dated as before.

**Test.** `nodesim.TestSalvageDatesSurvivorByTheTrueTime`.

## What remains

A model that tested this fix found three cases in which the earlier code printed the right time.

| Case | Printed time | State |
| --- | --- | --- |
| A restart of all nodes corrects the protocol clock, and the replica fails before the next measurement | Wrong by the stored offset | Open. `nodesim.TestSalvageTimeFollowsRestartAtOnce` is expected to fail |
| After such a restart the replica serves only under an open interval | Wrong by the stored offset | The stored offset is now limited to the interval's bounds, whose width remains as the error. `nodesim.TestSalvageTimeFollowsRestartUnderOpenInterval` |
| The nodes run an earlier release, which reports only the position | None | Fixed: the position is printed. `transfer.TestSalvageDatesSurvivorOfEarlierRelease` |

A later tester found two cases on real processes in which the time is wrong by the protocol clock's error, as at 387382e. Both are open, and their tests are expected to fail. No fix was tried.

- The nodes run 387382e, whose position is printed without a correction. Test: `transfer.TestSalvageDoesNotPrintProtocolTimeAsTrueTime`.
- The survivor caught up from a peer without serving, as in a bare majority with a rebooted site. It then has the peer's position but not its offset. Test: `nodesim.TestSalvageTimeFollowsCatchUpWithoutService`.

**Later.** [Checkpoints that describe themselves](../design/checkpoint-summary.md) closed the open cases, and replaced the file `clock-offset`.

## After an accepted step back

**Found by** a model that tested the operator's tools. 05be01f4 has it too.

**Symptom.** All clocks were repaired by 2 h back, and `accept-time` ran. The survivor was down, or was killed a second later. The salvage printed a time 2 h after a write that it lacked, and after the backup that had it.

**Cause.** A checkpoint's time is a Unix time on the clocks of that moment, and so is a backup's. They have no order across a step.

**Fix.** The salvage prints `an unknown time` if the survivor has evidence of a step back: its checkpoint's time is over 1 s in the future, or its wall clock is behind its holdover.
If no slot is missing, `--fill-from` now compares that backup's positions with the survivors', which needs no clock.

| Option, by reasoning | Gap |
| --- | --- |
| Store the offset with the time, and print it on the present clocks | A survivor that was down has no acceptance. A backup from before the step would also look later than a survivor that has more writes |
| Put the offset in the manifest | The operator would have to convert both times, whereas positions are exact |

**Cost.** A survivor without a majority whose own clock is behind prints its right time only as a doubtful one.

**What remains.** Once the step has elapsed, the printed time is still too late if the survivor has rebooted, or has learned of the acceptance without a later checkpoint.
In the first case its disk and clocks equal those of a shorter outage without a step, so no salvage can tell. The second needs the offset in the checkpoint, which was not built. `--fill-from` is right in both.

**Tests.** In `nodesim`, `TestSalvagePrintsNoTimeFromBeforeAStepBack` and `TestSalvageOrdersBackupsAcrossAStep`. `TestSalvagePrintsNoTimeFromBeforeAStepBackThatElapsedBeforeAReboot` is expected to fail.
