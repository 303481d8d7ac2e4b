# A crash directly after a reply hid a lost write

**Found** by a model that tested [the comparison of histories](snapshot-replaces-contradicting-history.md) on real processes.

**Symptom.** Two of three sites acknowledged a write, and were killed at once. One returned with an older copy of its disk, and was wrongly trusted. When the other returned, nothing halted:
all served the old value, and `verify` passed. That happened in four runs of four, and in one of two with 387382e. With a crash one second later, the partition halted.

**Cause.** A replica replies once it has received the deciding vote, and logs that vote with its next record. After a crash in between, its proposal is undecided, so the seal that aborts it contradicts nothing.

**Fix.** Before a reply, the replica stores the epoch and sequence of each lane's last answered write in the mapped file of its proof. The same incarnation reads them after a restart,
and a seal that aborts such a write starts a dispute. They decide no proposal. Every seal commits an answered write unless a disk was wrongly trusted, so a healthy cluster does not halt.
On real processes, the same steps now halt all three sites, and none if the disk is not replaced. No replica halted in 12,800 seeds of the simulator, or in 27 kills, wipes, power losses and replacements under load.

**Cost.** One atomic store for each write at its own site, 18 ns, and no sync or system call. The file grows by 24 bytes, and keeps the proof of release 387382e.

**A wrong test.** The first version of `TestContradictedWriteHaltsAfterCrashAtItsReply` started the other sites while a message of the crashed one was in flight. They did not serve without the write, and the seal
committed it, so the test demanded the halt of a cluster that had lost nothing. It now waits for those messages, and checks that the other sites serve.

**Tests.** `sim.TestContradictedWriteHaltsAfterCrashAtItsReply`, `TestContradictedForwardedWriteHaltsAfterCrashAtItsReply` and `TestCrashAtReplyHaltsNothingWithoutRollback`, each with a mutation.
`diskproof.TestAcknowledgementsHoldForOneIncarnationUntilReboot` and `TestProofSurvivesTheExtensionOfItsFile`.

## What remains

A reboot discards the file. Take two runs in which site 0 logs a write and loses power, and site 1 reboots and is trusted. In the first, site 1 voted, site 0 replied, and site 1's disk was rolled back. In the second, site 1 never received the write,
nobody replied, and the trust is right. All disks are the same, and the second run must not halt. So detection needs a durable fact between the deciding vote and the reply: a second sync in sequence for every write. That was not built,
since it would only report a loss that needs a wrong `trust-disk`.

Only the last answered write of a lane is compared. A lost write is also missed if a seal commits a later one of that lane, which takes a site that rejected the first and accepted the second.

`sim.TestFalseStatementIsUndetectedAfterPowerLossAtTheReply` shows this limit.
