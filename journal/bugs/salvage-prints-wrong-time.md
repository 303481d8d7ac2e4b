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
