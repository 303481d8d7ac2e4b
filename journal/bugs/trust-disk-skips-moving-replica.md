# `trust-disk` skipped a replica that a move had stopped

**Found** by a model that tested the operator's tools, at c749b63.

**Symptom.** On three sites, a replacement was interrupted after its fence. The old node rebooted, and another site was lost. `trust-disk` at the old node succeeded,
but the partition stayed down until the command was repeated at the new node.

**Cause.** Only a running replica records the statement, in its log.

**First change.** The command exited 1, and named the partitions and the next step.

**Fix.** The statement needs a mark that is copied with the log and ends at a reboot of either node. A proof has that lifetime already. So `replica.TrustLog` derives one from the stopped log, with `IsTrusted`.
It names the log's last record, so it does not trust a log that is restored later, and it is refused if the existing proof shows a rollback.

| Other option | Fault |
| --- | --- |
| A derived proof without the flag | A replica that was already unverified would stay so |
| A marker file, or a record in the log | It survives a reboot and a restore |

If the log has reached its next node before the statement, that node's proof lacks it. The command at the old node then exits 1 and says so, and it works at the next node while the replica is still stopped.
Forwarding the statement would need a further call, for an interruption between the transfer and the vote of one step.

**Tests.** `nodesim.TestTrustDiskCoversStoppedReplica` and `TestTrustDiskReportsLogThatWasAlreadySent`.
