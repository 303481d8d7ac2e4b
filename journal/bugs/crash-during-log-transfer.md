# A crash during the transfer of a log counted as a lost disk

**Found by** a model that tested the operator's tools.

**Symptom.** On three sites, the new node of a planned replacement lost power while it stored the replica's log. Another site then lost its disk, and the partition answered `-NOQUORUM` for good.

**Cause.** The old node deleted the log and its proof before the new one stored them, so that an incarnation could not run twice. A crash or a broken connection in between left no copy.

**Fix.** The old node keeps the log, and both mark it with the fence under which it was copied. No replica runs during a fence, and the membership that ends it names one node. That node removes its marker.
Any other deletes its copy, as does one that has missed that membership and sees a later fence. A failed transfer is simply repeated.
A name [proved too weak](log-copy-runs-twice.md), so the membership now names the copy.

**Failed and rejected.** The first attempt still gave the proof away once. The repeated transfer then brought an unverified log, and the test failed as before. The proof of a marked log is now kept apart,
where it verifies no restored disk. A handover in two phases was rejected, since its copy stays unusable while the old node is down.

**What remains.** If the old node becomes unreachable before the copy is stored, the successor starts without the log, as for any unreachable node. An undo cannot revive a log that was already marked.

**Cost.** A few more syncs in each move, and the file `partition-N.log-copy`.

**Tests.** `nodesim.TestStoppedLogSurvivesPowerLossDuringItsTransfer`, `node.TestOnlyChosenNodeKeepsCopyOfStoppedLog` and `TestProofOfLogCopyVerifiesNoRestoredDisk`.
