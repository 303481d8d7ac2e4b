# A partner's outage spreads to unrelated keys

Row O3. Models that tested carts and upgrades found five ways in which keys that no transaction names get `-NOQUORUM`. Three are fixed, and a fourth mostly.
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

**`fenced_slots_wait_for_partner`.** A fence settled only once every earlier proposal was complete. It now waits only for the suspended proposals that may access its batch, by their keys, tokens and channels.
A payload that names none counts for every slot. A batch with a blocked key is not fenced. The script passes, and had 4 of 256 slots refused before.
Tests: `TestWaitingCartBlocksNoMovingSlot`, `TestBatchWithABlockedKeyIsNotFenced` and `TestRuleX14FenceWaitsOnlyForSuspendedProposalsOnItsSlots`.

The first of those was wrong. Its batch went to the failed partition, not to a healthy one as its comment said, so no fix could pass it. It now moves the batch to partition 2, and fails without the fix in four of four seeds.

## Open

**A batch that is fenced just as one of its keys becomes blocked** still waits whole. The partner's outage shows only after a second, and a fence is never undone.
The batch would have to be divided after its fence. Expected to fail: `TestWaitingCartBlocksNoOtherKeyOfItsMovingBatch`.

**`read_spreads_partner_outage`.** A read that is a proposal can remove expired keys, so every replica must execute it in order, and none may drop it when it suspends it.
Such a read is [no longer proposed](carts-get-noquorum-with-a-majority.md#the-second-set-of-fixes) once its key is two rounds behind, which narrows the window from 1 s to 0.4 s on short links.
A fix needs a kind of read proposal that has no effect, and that is retried as today's kind if it meets an expired key. Its connection's later writes could then not name it, and would wait a round trip for it.
That changes the protocol, and was not built. Expected to fail: `TestReadBehindAWaitingCartBlocksNoOtherKey`.

**Other keys on a connection that also sends carts.** A model that fixed the paused partner's refusals reproduced in the node simulator what the [first measurement](../design/transactions-across-partitions.md#measurements) showed.
With a cart and a `SET` every 10 ms on one connection, 15 to 19 of 500 `SET`s got `-OVERLOADED` or `-NOQUORUM` in each of eight seeds. At a site whose partner node was killed, 102 did in one run.
With the carts on another connection none did, so load is not needed. That this caused the refusals of that measurement is an inference.

By reading, a flow sends nothing while it has a returned piece, or must change its route, until its outstanding requests are answered. The committed pieces among those are answered only at their deadline, and a request that has waited for 2 s is refused.
A fix must let requests on other keys pass, although a flow has one route and one order. That was not tried.
Expected to fail: `TestPartnerOutageRefusesNoOtherKeyOnTheConnectionOfCarts`. Its control is `TestPartnerOutageRefusesNoOtherKeyOnAnotherConnection`.
