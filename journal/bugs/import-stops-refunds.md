# An interrupted import stopped refunds

## Symptom

Found by a model that tested backup, restore, import and upgrade. After an interrupted import, abandoned holds in its slots were not refunded, even after a successful retry.
With about 245,000 expired keys in those slots, no other slot of the partition was swept either.

## Cause

An import paused the sweep for 24 hours in each slot whose counters have deadlines or refunds, and only a finished run ended the pause. The paused rows filled each scan.

## Fix

An import pauses nothing. The pause prevented two errors, and each now has a rule that does not depend on time.

| Error | Rule |
| --- | --- |
| A hold expires before its counter is written, which then overwrites the refund | Counters are written in earlier passes than the keys that refund to them |
| A counter expires before an earlier hold is written, whose refund recreates it | A chunk names its counters' deadlines. Execution drops such a refund if the counter is gone |

A cycle of refunds has no such order. Its keys share a pass, and normally a proposal. If they do not, and one expires between the two, the final comparison fails the import.

A short lease on the pause was rejected: after it lapses, a resumed run makes both errors, and a running import still delays live refunds.
A restore keeps its pause, which ends before clients are admitted. An import that succeeds one of an earlier release deletes its pauses.

## Cost

One more pass for each level of counters that have refunds of their own. If a client removes an imported counter or its deadline during the import, the later holds lose their refunds to it, and the import exits 1.

## Test

`TestImportNeverPausesTheSweep`, `TestRowWriteDropsRefundsThatExpiredWithTheirCounter` and `TestCounterIsHigherThanKeysThatRefundToIt`.
