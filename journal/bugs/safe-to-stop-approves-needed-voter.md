# `safe-to-stop` approved a needed voter

**Found by** a model that tested `init`, `reconfigure` and draining.

**Symptom.** A cut-off node had missed the end of a replacement. Asked about the new node, it printed an empty table and exited 0. The stop ended the majority.

**Cause.** The check used the local membership, in which that node had no replica, and an empty list passed.

**Fix.** The node first exchanges its membership with the first partition's nodes and the named ones, and approves only if a majority of the former answered. For nodes
without a replica it checks every partition, and an empty list fails.

**Cost.** No stop is approved while the first partition has no majority.

**Test.** `TestNodeWithOldMembershipApprovesNoNeededVoter` and `TestStopCheckNeedsConfirmedMembership` in `internal/nodesim`.
