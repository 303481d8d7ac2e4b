# `scheme set` and `verify` failed when a partition was deleted

**Found** by a model that tested the operator's tools, at c147650. A model that tested other fixes saw the same in `verify`.

**Symptom.** While `reconfigure` lowered `partition_count`, either command could exit 1 with an error about a partition that no longer existed.

**Cause.** Each listed the partitions once, and required an answer from all of them.

**Fix.** After a failure at a retiring partition, the node exchanges its membership with that partition's nodes, and ignores the failure if the partition is deleted. `verify` still reports digests that differ.

**Cost.** None otherwise. A `scheme set` that was waiting at the deleted replica still takes that call's timeout of 12 s.

**Test.** `nodesim.TestAdminRequestsIgnoreDeletedPartition`.
