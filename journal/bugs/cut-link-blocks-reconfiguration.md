# One cut link blocked a reconfiguration

**Found** by a model that tested the operator's tools, at c749b63.

**Symptom.** The link from the file's first node to a new node's site was cut. `reconfigure` waited for that healthy node until its timeout, although any other site could have run the steps.

**Cause.** The command left a node only if that was unavailable, and calls between nodes are not relayed.

**Fix.** When a step waits for an unreachable member, the answer lists those. The command then also asks one further node of the file in each round, and continues there if that one does not wait for a member.
It ignores that node's errors, so they neither end the command nor hide the reason for the wait. Other waits change nothing: a node that takes a running replica for dead would demand less redundancy for its move.

**Cost.** Twice the requests during such a wait. An admin address that silently drops the operator's packets delays a round by a minute.

**Test.** `nodesim.TestReconfigurationLeavesNodeThatCannotReachSuccessor`.
