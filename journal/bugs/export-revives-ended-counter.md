# An export and its import revived an ended sale's counter

Found by a model that tested the fixes of expiry.

## Symptom

300 sales, each a counter and a hold with one deadline, ended over 3 s. After an export in that time and its import, 13 counters existed, with stock and no deadline. Both commands exited with 0.

## Cause

An export omitted every expired key without a refund of its own. If the sweep had removed neither key, the file had the hold and lacked its counter, so the refund created that as a missing one.
[Tombstones](expired-counter-returns.md) cover only a counter that has been removed.

## Fix

An export keeps an expired key to which another expired key refunds. An import already writes such a counter. The cost is one more scan of each temporary part that has refunds.

## Test

`TestExportKeepsExpiredCounterOfAnOverdueHold`.
