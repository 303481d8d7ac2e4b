# A salvage still passed two kinds of partial restore

**Found** by a model that tested [the first fix](salvage-of-unfinished-restore.md) on real processes.

**Symptom.** A salvage exited 0 with 6,378 of 60,000 keys after an interrupted restore of 358d835. It also did with 49,410 of 250,000 keys
from a node that had crashed just after a complete restore, and whose replica a move had stopped before the replay.

**Cause.** That release sets no restore phase, and raising it after the upgrade needs a quorum. A stopped store was judged by its log's last epoch, which was ahead of its rows.

**Fix.** The survivor with slot 0 supplies the restore's record. If that is an unfinished one of 358d835, no node that has yet to check it reports a slot.
A stopped store keeps the number of its log's last restoring epoch, and reports no slot unless it has reached the end of that.

**Limits.** Without a survivor of slot 0, nothing shows a restore of 358d835. A salvage does not replay a stopped log.
In eight runs under load, its printed time was 1 to 9 s before the node's crash, or 0.25 s before a stop without one. It had every write that was acknowledged by that time, and no partial transaction.

**Tests.** `transfer.TestSalvageTakesNoSlotOfUnfinishedLegacyRestore`, `nodesim.TestSalvageOmitsStoppedStoreWithoutEndOfRestore` and `TestSalvageReadsStoppedStoreWithEndOfRestore`.
