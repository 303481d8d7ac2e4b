# An expired counter returned, and keys with one deadline expired in part

Found by three models, which tested backups, the commands, and a record of clients' requests.

## Symptom

A sale's counter and its 100 holds all expired during an outage, or between a backup and its restore. The counter then existed with 68 units and no deadline.
A transaction just after the deadline of 64 keys made 32 of them permanent. Of two keys that refund each other, both came back if the later one was read first.

## Cause

A sweep's batch, a read and a refund each removed the keys that they named, and a removal left no trace. A later refund took the counter for missing.
A later transaction could carry an earlier lower end.

## Fix

A removal leaves its deadline as a tombstone: rules T10 to T12 in [safety](../../docs/safety.md#order-of-expiry). Payload version 5 selects them.

| Option, not built | Why not |
| --- | --- |
| Keep equal deadlines in one batch | A read of one key still removes it alone |
| A watermark for each slot | Every write of a show would conflict with every other |
| A watermark by global proposals, like the token bound | It holds 1 s after its proposal, so every key would expire that much later |
| Keep a live key's tombstone for good | After a majority of clocks was ahead, it would drop refunds and expire other keys early for as long. So all are indexed, and the sweep clears those in the future |
| A tombstone for `DEL`, `SET` and `EXPIRE 0` of a counter | A client that has read the counter without an overdue refund would then lose that refund |
| Tombstones in backups | Exports would need them too. Dropping the refunds that they cancel needs no new format |

The 3 s for which a tombstone stays are no evidence for stored keys; T12 is. They cover a write that is in flight with an earlier deadline and does not name the counter.
One that is delayed further takes effect after the counter has ended, and its refund creates the counter, as for any missing one.

## Cost

Each expired key is written once more, in proposals of 16 keys, and has a row and an index row for about 3 s. Commands compare one more field for each key.

## Tests

`TestResultOfExpiryIsIndependentOfTheOrderOfRemovals` compares 300 random refund graphs with a model, under random reads, delayed and repeated sweeps, lagging lower ends, slot moves and restores.
`TestEndedSalesLeaveNoKeys` runs the case on a cluster, and the booking check no longer accepts half a hold. The case "a cycle ends" of `TestRefunds` had asserted the wrong result.
