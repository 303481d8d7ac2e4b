# A settlement during a restore dropped a refund

A lead of the list of bugs, without a script: "`CollectProvisional` ignores a restore's pause rows". A model that read the sweep noted it.

## How it showed

In a unit test, a restored hold of three seats had a provisional deadline that had passed. Its counter was restored after it, and stayed at 7 instead of 10.
It was not reproduced on real processes, where it needs a backup from under an open interval.

## Cause

A restore pauses the sweep of each slot with refunds until all its counters are present. Only the expiry sweep read that pause.
A settlement loads its keys, which expires them too, and a refund without its counter is dropped.

## Fix

Both kinds of settlement skip paused slots. They choose proposals, and execute as before, so the fix is not gated and costs one lookup for each slot with provisional deadlines.
The page sweep and the clearing of tombstones expire no key.

## Test

`command.TestSettlementWaitsForTheRestoreOfItsSlot`, with a closed and an open interval.
