# A node that was opening its stores neither drained nor followed the membership

**Found by** a model that tested the operator's tools.

**Symptom.** It served clients, but ignored SIGTERM until the stop timeout, and left an executed write unanswered. After a growth during its absence, it refused the moved slots.

**Cause.** The stop request and every adoption waited for the opening, while the client listener no longer did.

**Fix.** A stop request drains at once, and the process exits when the opening has ended. Meanwhile an adoption stores the membership and changes only the routes. The opening
then starts the replicas of the newest membership, and closes the others. A test required adoptions to wait; its successor requires them to leave the stores and the log alone.

**Test.** The `TestOpeningNode` tests in `internal/nodesim`, and `node.TestAdoptionUsesNoStoreWhileReplicasOpen`.
