# A deadline near 2^63-1 ms is lowered by an accepted step

**Found** by a model that tested the operator's tools. The manual promises that a restore keeps each deadline, and that `accept-time` keeps an absolute one.
Both cases need a deadline within the accepted step of 2^63-1 ms, which is in 292 million years. They change only the reported deadline.

## A followed backup, after a step ahead

Fixed. The restore lowered such a deadline by the step.

**Cause.** The replay converts the snapshot's rows back to the cluster time. It used `ConvertToUnixTime` with the negated offset, which first adds the step to an absolute deadline. That sum saturated.

**Fix.** It only subtracts the step, with `ShiftTimes`. That has no cost, and also applies to existing backups.

**Test.** `changelog.TestReplayKeepsMaximumDeadlineAfterAcceptedStepAhead` failed before the fix.

## A running cluster, after a step back

Open, and found by reading for the same mistake. `PEXPIRETIME` replies a time that is lower by the step.

**Cause.** A record stores its deadline in the cluster time, which is then ahead of the Unix time. The conversion saturates at 64 bits.

I did not attempt a fix. An exact one needs the Unix time in the record, and so another format. Exempting 2^63-1 from the conversion would leave the deadlines just below it wrong.

**Test.** `command.TestAcceptedStepBackKeepsMaximumDeadline` is expected to fail.
