# A partner's outage spreads to unrelated keys

Row O3. Models that tested carts and upgrades found five ways in which keys that no transaction names get `-NOQUORUM`. Three are fixed.
The tests are in `nodesim/partner_outage_test.go`, and each failed before its fix.

## Fixed

**`sweep_spreads_partner_outage`.** One sweep named up to 32 expired keys of any slots, with their counters. If it committed behind a waiting piece, it was suspended with all of them.
Filtering by suspended keys comes a second too late, and no filter can see a piece that is still in transit. A replica that has taken part in a transaction across partitions
now proposes one sweep for each slot, of keys and of tombstones. Test: `TestSweepBehindAWaitingCartBlocksNoOtherSlot`.

- It costs up to one proposal for each expired key, where there was one for 32. That was not measured. The window of sweeps grew from 2,048 to 16,384 proposals, so that their count does not cap the rate; its bound on their cost is the same.
- A blocked sweep still blocks its other keys in the same slot. A sweep that is concurrent with a replica's very first transaction is not split.

**`suspended_script_blocks_resolve`.** A request without client keys counted as one on every slot. The scheduler does not order it behind a slot-wide proposal, so the refusal had no purpose.
Test: `TestWaitingScriptBlocksNoResolveInOtherSlots`.

**`site_returns_after_shrink_with_blocked_keys`.** A returning replica asked its peers for the inputs of a retired partition, and they waited 8 s for that partition before they answered "collected".
They now answer at once if the membership shows that it is retired. That answer only starts a snapshot transfer, so it needs no evidence. Test: `TestSiteThatMissedAShrinkRefusesNoKeyOnceItIsReady`.

## Open

Neither design below was built.

**`read_spreads_partner_outage`.** A read that is a proposal can remove expired keys, so every replica must execute it in order, and none may drop it when it suspends it.
Holding the read at its origin while a piece is overdue only narrows the window to about a round trip. A fix needs a kind of read proposal that has no effect, and that is retried as today's
kind if it meets an expired key. That changes the protocol. Expected to fail: `TestReadBehindAWaitingCartBlocksNoOtherKey`.

**`fenced_slots_wait_for_partner`.** A fence settles only once every earlier proposal is complete, and a migration refuses a snapshot with any suspended row (rule X14).
Both would have to consider only the batch's slots. A batch that contains a blocked key would still wait whole, unless it could be divided after its fence. Expected to fail: `TestWaitingCartBlocksNoMovingSlot`.
