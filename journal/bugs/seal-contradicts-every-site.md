# A seal that contradicts every site names no cause

**Found** by a model that tested [the record of answered writes](crash-after-reply-hides-lost-write.md) on real processes.

**Symptom.** Three sites each answered writes, and were returned to earlier copies of their directories without the [reboot](../../docs/operations.md#after-a-reboot) that this requires. They refused service, as they should.
The same copies were then installed again. The partition still answered `-NOQUORUM`, `status` said only `no replica is serving`, and no log named a contradiction, in two runs of two.
With a reboot before the second attempt it served the copies' data. So did a binary without that record, although acknowledged writes were missing.

**Cause.** The first attempt starts new incarnations, which replace the proofs but not the acknowledgements. In the second, the seal aborts an answered write of every site.
`learnValue` dropped a seal that contradicted its replica, and left the dispute to a peer that had learned it. Here no peer had.

**Fix.** The replica records a dispute with its own site. That field is already durable and in every header, so no format changes, and the replicas that hear it halt too.
A flag in memory was the alternative, but a reboot discards the acknowledgements, and the partition would then serve without the writes. Every later majority includes an acceptor of that seal, so the halt loses nothing by lasting as long as the log.

**Test.** `sim.TestSealThatContradictsEverySiteHaltsThePartition`.
