# A returning site retires a replica that has recovered

The simulator found this: seed 520001656 made no progress after all faults had ended.

## Cause

Site 0 of three was rolled back, rejoined, and discarded every epoch in which it had lost facts. Site 2 had seen the lost version and rejected its boot, but the link was stalled. When the rejection
arrived, site 1 had just been replaced by a copy of its disk. Site 0 became a new incarnation, so the partition had one lost and one unverified acceptor of three.

The rejection turned a repaired fault into a new disk loss. A site that returns after a long absence could so retire every replica that had been restored meanwhile, all at once, and a majority of them for good.

## Fix

A peer records the sender's latest epoch with each version that it observes. It does not reject a boot whose floor is past that epoch, and the boot ignores a delayed rejection on the same condition.
No proof relies on a rejection: a hidden rollback is covered by rule 15, and a discarded epoch has no acceptor.

Counting the site as damaged in the simulator until every peer has checked it would have hidden the fault, against the assumption that a replica which has caught up is whole.

The log record format is now 5, and the format of replica messages 7. An observation from an earlier format has no epoch, and rejects as before.

`TestRule6LateRejectionRetiresNoRecoveredIncarnation` has both orders, and the seed passes.
