# A node that has not joined applies the limits of cluster version 1

**Open.** **Found** by a model that [reviewed the fix for a joining node's tokens](../reviews/late-clock-and-token-fixes.md).

**Symptom.** Before `reconfigure` has added it to a cluster of version 2, a node answers `MEMORY USAGE` and a transaction of over 1,024 keys with `ERR`, which clients do not retry. Nothing runs.

**Cause.** Without a membership, `version.GetActive` is 1. No fix was attempted; such a command should wait, or get `-NOQUORUM`.

**Test.** `command.TestNodeWithoutMembershipGivesNoFinalErrorForACommandOfVersion2` is expected to fail.
