# An ended counter returned while the sites disagreed on the time

Closed since by [binding refunds to their counters](../design/refunds-are-bound-to-an-incarnation.md). This entry describes release 482090b.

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

The first fix recorded, in the coordinator's memory, the refunds that no tombstone would drop, and ignored a tombstone that appeared later. That [lost](narrowing-interval-drops-refund.md) [refunds](paused-coordinator-drops-refund.md), and did not help a new coordinator.

The sweep now leaves an expired counter in place while a provisional key with a possibly earlier deadline refunds it. Commands still find it expired. This needs no memory, so it also covers a hold that the sweep first sees late.
It costs a search of the provisional deadlines in each pass that finds expired keys, and `DBSIZE` counts the counter meanwhile.

A model that tested this found that the sweep still removed the counter through the refund of a later hold. In 31 of 40 unread cases the earlier hold then ended late, and the counter was 5 instead of 1.
The sweep now leaves such a later key too, so its refund waits until the earlier hold is settled or removed. While any deadline is provisional, that costs a read for each due refund.
`TestSweepOfALaterHoldKeepsTheCounterOfAnUnsettledHold` shows it.

The model that tested that change got the same result in 2 of 40 cases through a third key, which refunded the later hold. The sweep now follows such chains, for up to 65,536 keys in a pass.
`TestSweepOfARefundChainKeepsTheCounterOfAnUnsettledHold` shows it.

## What remains

A command that names the expired counter removes it, as does the sweep if it has refunds of its own. The hold then waits. If the interval closes, the two are dated in their true order. If the lower end first passes the hold's highest deadline, its refund applies.

Two unread holds can also wait for each other. The later one refunds both the counter and a key that shares the earlier one's settlement, so it blocks that settlement, for which it waits itself.
With three of six clocks 15 s ahead, they ended 16 and 17 s late, and the counter was 5 instead of 1 in 40 of 40 cases. The first fix was right here, and the later hold was on time before it had to wait.
That wait stays, since without it the counter is as wrong, and in simpler cases too. Settling the hold alone would split keys that one write made expire together. Settling both could date the shared key before a refund that preceded it.

Each of these two cases has a second run with equal rows and stamps, in which the other three clocks are right. There the true time is the upper end, so the counter and the later hold had ended 29 s before the first hold was placed.
Its refund must then apply, and the present results are right: 4 in the first case, and 5 in the second. Any rule that corrects one run breaks the other, as the first fix did.
`TestIndistinguishableRunsRecreateNoCounterAfterTheBinding`, as it is now named, shows both runs of the second case.

Three rules for the two waiting holds were built, and compared with the true deadlines in 20,000 random runs of two to six keys.

| Rule | Result of the case | Runs corrected | Runs broken |
| --- | --- | --- | --- |
| A settlement does not wait for a hold that the sweep leaves in place | 1 | 4 | 6 |
| The sweep does not leave the later hold in place | 5 | 9 | 10 |
| A settlement omits each refunded key | 1 | 0 | 266 |

None was kept. The present rule also leaves the order to a closed interval for the longest time. The comparison found [another bug](elapsed-counter-loses-later-refund.md).

No rule is right in every such case. Let a hold of 10 s be placed, all sites lose power 1 s later, and return with an open interval whose lower end is past the counter's deadline. The hold's start is known only to within the width of its own interval.
If the counter's deadline is inside that range of ends, there is a run for each order, with at most f wrong clocks and equal disks and messages. One needs the refund, and the other its omission.
Keeping the hold until the interval closes would withhold its seats without a bound. It would not decide this case either, since the clock that recorded the start is gone.

## Tests

`TestElapsedCounterIsNotDatedBeforeAnEarlierHold`, `TestUnsettledHoldDoesNotRecreateALaterCounter`, `TestHoldFirstSeenAfterItsCounterEndedDoesNotRecreateIt` and `TestClosedIntervalOrdersALateHoldBeforeItsCounter`.
`TestLateHoldDoesNotRecreateACounterThatAClientSawEnd` and `TestUnsettledHoldEndsBeforeALaterHoldThatRefundsItsTransaction` are expected to fail.
