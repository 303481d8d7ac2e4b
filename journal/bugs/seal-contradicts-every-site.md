# A seal that contradicts every site names no cause

**Found** by a model that tested [the record of answered writes](crash-after-reply-hides-lost-write.md) on real processes.

**Symptom.** Three sites each answered writes, and were returned to earlier copies of their directories without the [reboot](../../docs/operations.md#after-a-reboot) that this requires. They refused service, as they should.
The same copies were then installed again. The partition still answered `-NOQUORUM`, `status` said only `no replica is serving`, and no log named a contradiction, in two runs of two.
With a reboot before the second attempt it served the copies' data. So did a binary without that record, although acknowledged writes were missing.

**Cause.** The first attempt starts new incarnations, which replace the proofs but not the acknowledgements. In the second, the seal aborts an answered write of every site.
`learnValue` drops a seal that contradicts its replica, and leaves the dispute to a peer that has learned it. Here no peer has.

**Open.** No fix was tried. The refusal is right, and only its cause is missing. A reboot, followed by the same copies, restored service in both runs.

**Test.** `sim.TestSealThatContradictsEverySiteHaltsThePartition` is expected to fail.
