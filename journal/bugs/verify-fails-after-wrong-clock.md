# `verify` kept failing on a healthy cluster

**Found** by a model that tested the core, at c147650.

**Symptom.** Two of three sites, of two nodes each, restarted while one node's clock was 5 s behind. Long after its repair, `verify` failed for one partition with "the checkpoint has passed the position".

**Cause.** The position came from the protocol clock of the node that was asked. Only the nodes with a partition in common share that clock, and one that started wrong slews back by 1/2000.

**Fix.** The position comes from a node that has the partition.

**Test.** `faults.TestVerifyComparesPartitionsWhoseProtocolClocksDiffer`.
