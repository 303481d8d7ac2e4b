# An import revived the refund of an ended sale

**Found** by a model that tested the operator's tools, at c147650.

**Symptom.** A hold and then its counter expired while the sweep had a backlog. An import stored the counter as 100, and the sweep raised it to 104. The import exited 1, but blamed a client.

**Cause.** An imported row has no tombstone. The check before the import would have refused the unswept hold, but read it in the form of an export, which omits a refund that a tombstone drops.

**Fix.** That check reads such refunds too, so the import writes nothing until the hold is swept or read. Keeping the tombstone was rejected: it would drop the refunds of the source's own expired holds.

**Test.** `transfer.TestImportDoesNotReviveRefundOfEndedSale`. The finder's script expects the import to succeed at once, so it still exits 1; it now shows the refusal, and no wrong count.
