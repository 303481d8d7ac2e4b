# A hold lost its refund after a pause of the coordinator

**Found by** a model that tested [an earlier fix](narrowing-interval-drops-refund.md). No release had it.

**Symptom.** Six rebooted sites had three clocks 15 s behind. The coordinator was paused for most of a 10 s hold of four seats. Meanwhile the clocks moved to 4 s behind, and the counter expired and was set to 96.
The hold ended, and the counter stayed at 96, in 4 of 7 runs.

**Cause.** A settlement by elapsed duration gives a hold its lowest deadline, so a later tombstone drops its refund. Only the sweep looked for such a tombstone, in rows that may be of any age.
Three fixes had refined that search with a record of sightings and an allowance of one second. None could be right, since a tombstone can appear between any search and its proposal.

**Fix.** The settlement declares the counters, and has no effect if execution finds such a tombstone. The sweep makes the same check only to avoid useless proposals. The record and the allowance are gone, with their two mutations.
The sweep instead [does not remove a counter](elapsed-counter-is-recreated.md#a-hold-that-the-sweep-has-yet-to-settle) ahead of an unsettled hold. The original case passed 8 of 8 runs.

**Not built.** The settlement could end the hold just after the tombstone, on time. If the hold had really ended first, that would recreate an ended sale's counter, where a closed interval can still find the true order.

**Cost.** Payload version 7 and handshake 7. Logged settlements of versions 5 and 6 replay without the check. Under an open interval a settlement conflicts with the writes of its counters, as a refund does.
A hold is late by up to the interval's width if a command finds its counter expired before the settlement, also in the round trip or two after the hold's duration.

**Tests.** `TestOutdatedSettlementDropsNoRefund` and `TestLoggedSettlementReplaysByItsOwnRules`, each with a mutation.
