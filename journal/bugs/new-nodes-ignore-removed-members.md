# New nodes did not count the members that they replace

**Found** by a model that tested the operator's tools, at c749b63.

**Symptom.** With one of five sites down, a file replaced the running nodes of three others. `reconfigure` timed out with "the offered founding is not adopted yet", although four sites served.

**Cause.** An empty node polls [the nodes of the file](empty-node-misses-address-change.md), which lacks the removed ones. So one site supported the founding, and one did not answer.

**Attempt, undone.** The node that ran the steps listed the reachable members that the file removes, and the command added them to the roster. That node can belong to a lost cluster, so an empty node [joined one](empty-node-joins-lost-cluster.md).
Two further guards each left a case. Serving old values is worse than this wait, which smaller changes avoid.

**Test.** `nodesim.TestRemovedNodesConfirmBootstrapToSuccessors` is expected to fail.
