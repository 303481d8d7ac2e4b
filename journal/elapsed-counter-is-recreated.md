# An ended counter returned while the sites disagreed on the time

Found by a model that tested the operator's tools. No release had it.

## Symptom

Six rebooted sites had three clocks 30 s behind. A hold of four seats was overdue when `PEXPIRE` ended its counter. Once the seventh site started, the counter existed with 4 units. One that had been set to 100 had 104.

## Cause

The sweep settled the counter's elapsed duration at its lowest deadline, which was before the hold's. Its tombstone therefore did not drop the refund. This is [an earlier bug](old-tombstone-drops-refund.md) with the roles swapped.

## Fix

Before it settles by a duration, the sweep searches the expiry index for keys of that slot that refund the key and may end before it. If it finds one, the counter waits for that key or for a closed interval.

The first version also waited for a hold that one transaction had set together with the counter's deadline. Both share a settlement, so neither expired until the interval closed.
A model that tested the fix found this. Such a hold is now exempt, since one lower end dates both. `TestHoldThatSharesItsCountersSettlementExpires` shows it.

Holds are not delayed for their counters in the same way. Under clocks that are ahead, a delayed hold would end after its counter and recreate it.

## Cost

Such a counter passes late by up to the interval's width, with the other keys of its write. So does every provisional deadline while the search would exceed 65,536 rows.

## A hold that the sweep has yet to settle

Under clocks that are ahead, a counter can end just after a provisional hold, before the sweep has seen that hold's duration elapse. Its tombstone then looks like the older one of the earlier bug, whose refund must apply.
The hold ended at its highest deadline, and recreated the counter, if the interval was still open by then.

Each pass now records the refunds that no tombstone would drop. A tombstone that appears later, [at the hold's end](narrowing-interval-drops-refund.md), does not delay it. That costs a read of each provisional key and of its counters.

## What remains

That record is in the coordinator's memory. If that node first saw the hold over a second late, the hold can still recreate its counter. So does a hold whose highest deadline passes before its settlement, in a narrow interval.
Storing the order in the rows would change execution. Keeping the hold until the interval closes would be exact, but would withhold its seats without a bound, and for good where long round trips keep the interval open.

## Tests

`TestElapsedCounterIsNotDatedBeforeAnEarlierHold` and `TestUnsettledHoldDoesNotRecreateALaterCounter`. `TestHoldFirstSeenAfterItsCounterEndedDoesNotRecreateIt` is expected to fail.
