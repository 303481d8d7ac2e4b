# `trust-disk` skipped a replica that a move had stopped

**Found** by a model that tested the operator's tools, at c749b63.

**Symptom.** On three sites, a replacement was interrupted after its fence. The old node rebooted, and another site was lost. `trust-disk` at the old node succeeded,
but the partition stayed down until the command was repeated at the new node.

**Cause.** Only a running replica records the statement, in its log.

**Change.** The command no longer reports success. It exits 1, and names the partitions and the next step.

**Open.** The statement does not follow the log. It would need a mark that is copied with the log's proof and ends at a reboot of either node, and a mistake there would trust a restored disk.
Deriving a proof from the stopped log is not enough, since a replica that was already unverified would stay so. Neither design was built.

**Tests.** `nodesim.TestTrustDiskReportsStoppedReplica`. `TestTrustDiskCoversStoppedReplica` is the expected failure.
