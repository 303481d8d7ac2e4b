# An overdue counter took a later hold's refund with it

Closed since by [binding refunds to their counters](../design/refunds-are-bound-to-an-incarnation.md). This entry describes release 482090b.

Found by a model that compared random runs of the sweep with their true deadlines. [An earlier fix](elapsed-counter-is-recreated.md) caused it. No release had it.

## Symptom

Six rebooted sites had three clocks 15 s ahead. A node set a counter for 1 s, and then a hold of four seats for 4 s. After both had ended, the counter was absent instead of 4, in 20 of 20 cases.

## Cause

An elapsed counter waits for each hold whose lowest deadline is not after its own highest one. That includes holds that end up to the interval's width later. Such a hold refunded the waiting counter, which was then settled and removed.

## Fix

If the holds that a write waits for are all settled in one pass, and all are certainly later, that pass settles the write too. A hold is certainly later if one process set both deadlines, and its monotonic clock and both ends of the interval agree on the order.
A write with refunds of its own still waits. Execution and formats are unchanged. The case above gives 4 in 20 of 20.

The old and the new sweep ran the same 150,000 random scenarios, with refund chains, shared transactions, two nodes, changing intervals, reads and late sweeps. Their deadlines are mostly within the interval's width of each other.
The wrong runs fell from 49,174 to 37,446, and no key became wrong that had been right. Wider rules corrected more runs, but broke some:

| Rule | Runs | Corrected, net | Broken |
| --- | --- | --- | --- |
| No write waits for a certainly later hold | 20,000 | 1,372 | 101 |
| The fix, also for writes with refunds, along their chains | 60,000 | 8,328 | 2 |
| No write without refunds waits for a certainly later hold | 150,000 | 14,425 | 8 |

With the counter's settlement before the hold's, a counter past its highest deadline left a tombstone that prevented the hold's settlement. So the hold is proposed first.

## What remains

The refund is still lost while the interval is open if the deadlines are from different nodes or one is final, if the counter's later holds end in different passes, or if its write has refunds.
It is also lost if the sweep has yet to see the counter's duration elapse, if the counter is past its highest deadline, or if a command names the hold between the two settlements.
The rows do not show the order of deadlines from different nodes, or of a final and a provisional one. The wider rules above cover several passes and writes with refunds. No fix was tried for the last three cases.

## Tests

`TestLaterHoldRefundsAfterItsElapsedCounter` and `TestElapsedCounterOutlivesAHoldThatItsNodeDatesEarlier`, each with a mutation. `expiry_order_test.go` has the random scenarios.
`TestLaterHoldOfAnotherNodeRefundsAfterItsElapsedCounter` is expected to fail.
