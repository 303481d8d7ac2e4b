# A crash directly after a reply hides a lost write

**Found** by a model that tested [the comparison of histories](snapshot-replaces-contradicting-history.md) on real processes.

**Symptom.** Two of three sites acknowledged a write, and were killed at once. One returned with an older copy of its disk, and was wrongly trusted. When the other returned, nothing halted:
all served the old value, and `verify` passed. That happened in four runs of four, and in one of two with 387382e. With a crash one second later, the partition halted.

**Cause.** A replica replies once it has received the deciding vote, and logs that vote with its next record. After a crash in between, its proposal is undecided, so the seal that aborts it contradicts nothing.

**Open.** No fix was tried. Logging the decision before the reply would add a sync to every write, and only report a loss that needs a wrong `trust-disk`.

**Test.** `sim.TestContradictedWriteHaltsAfterCrashAtItsReply` is expected to fail.
