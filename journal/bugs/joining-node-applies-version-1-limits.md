# A node that has not joined applies the limits of cluster version 1

**Found** by a model that [reviewed the fix for a joining node's tokens](../reviews/late-clock-and-token-fixes.md).

**Symptom.** Before `reconfigure` has added it to a cluster of version 2, a node answers `MEMORY USAGE` and a transaction of over 1,024 keys with `ERR`, which clients do not retry. Nothing runs.

**Cause.** Without a membership, `version.GetActive` is 1.

**Fix.** Until `version.IsActiveKnown`, a command of a later cluster version and such a transaction get `-NOQUORUM`. Inside `MULTI`, the former fails the transaction, as any refused command does.

**Test.** `command.TestNodeWithoutMembershipGivesNoFinalErrorForACommandOfVersion2`.
