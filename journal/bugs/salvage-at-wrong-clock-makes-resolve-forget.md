# After a salvage at a wrong clock, RESOLVE settled no token

**Found by** a model that tested the operator's tools. It was a regression of the [shift of restored tokens](reboot-with-wrong-clocks-shortens-token-ex.md), and no release has it.

**Symptom.** The only survivor rebooted with a wall clock that was a day behind. In the restored cluster, `RESOLVE` of a new token replied `forgotten` in 20 of 20 cases.

**Cause.** A restore adds the age of the state to its tokens and horizons. Without a majority, a salvage's files had no time, so the age counted from its start time: one node's wall clock.
The horizons moved into the future by that clock's error. A clock that was ahead cancelled the shift instead. The slots of `--fill-from` were dated by the same start time, not by their backup.

**Fix.** Each file of a salvage has the time of its survivor's checkpoint, or that of the state of `--fill-from`. The restore uses the start time only for a file without one, or a salvage of an earlier release.
In any salvage the state's time is at least the file's latest horizon, so the shift moves none beyond the start of the restore.

**Cost.** Tokens also outlast the time between the loss and the salvage. If only a horizon dates a file, `RESOLVE` can reply `forgotten` for a write from the first 30 s after the start of the restore.

**Tests.** `nodesim.TestResolveSettlesNewTokenAfterSalvageAtClockThatIsBehind`, `nodesim.TestRestoreOfSalvageAtClockThatIsAheadRepeatsNoToken`, and `backup/restore_shift_test.go`.
