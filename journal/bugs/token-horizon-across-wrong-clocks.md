# A token horizon keeps its date when the time jumps

**Found by** a model that reviewed the [dates of a salvage](salvage-at-wrong-clock-makes-resolve-forget.md). Both cases are open, and 05be01f4 has both.

`RESOLVE` compares a slot's horizon with the present lower end minus the client's age. That is exact only while the time has followed the real time since the horizon's date.

## A restore across a step back

**Symptom.** All clocks were repaired by 2 h back. A backup from before that, or a salvage of a survivor that had missed it, was restored.
`RESOLVE` of a new token replied `forgotten` in 20 of 20 cases, also after 40 s. From the code, that lasts for the step minus the source's retention and the backup's age.

**Cause.** The horizons are in the future of the new cluster, and `computeTokenShift` is never negative.

**Failed attempt.** The restore lowered each horizon to its own start, and the replies were `aborted` after 33 s. But a restore cannot tell a source that was ahead from a destination that is behind.
A destination that was 2 h behind, had a longer retention, and then rebooted with right clocks replied `aborted` for a committed write. Without the change it replied `forgotten`.
The change would be safe once the next case is fixed.

**Test.** `nodesim.TestResolveSettlesNewTokenAfterRestoreAcrossAStepBack` is expected to fail.

## A reboot with clocks ahead and a longer retention

**Symptom.** A token expired under a `token_retention` of 2 s. All sites then rebooted 2 h ahead, with a retention of 1 h. `RESOLVE` with the write's true age of 9 s replied `aborted`, although the write had committed.
With right clocks it replied `forgotten`. The age must lie between the two retentions.

**Cause.** `executor.mayBeForgotten` subtracts the age from the lower end, which has jumped, so the horizon looks 2 h older than the write. Only the sweep uses the token clock (S11).

**No fix was attempted.** A proposal of `RESOLVE` would have to carry the token clock, which changes a message and execution. It would then reply `forgotten` for more old writes after each long outage.

**Test.** `nodesim.TestResolveAbortsNoDroppedTokenAfterRebootWithClocksAheadAndLongerRetention` is expected to fail.
