# New nodes did not count the members that they replace

**Found** by a model that tested the operator's tools, at c749b63.

**Symptom.** With one of five sites down, a file replaced the running nodes of three others. `reconfigure` timed out with "the offered founding is not adopted yet", although four sites served.

**Cause.** An empty node polls [the nodes of the file](empty-node-misses-address-change.md), which lacks the removed ones. So one site supported the founding, and one did not answer.

**Fix.** When a step waits for a node, its answer lists the reachable nodes of the first partition that the file removes. The command sends the roster again with those first. The rule of the poll is unchanged.
The list comes from a node that the operator's file names, and whose membership a majority of the sites has just confirmed. So a few returning nodes of a lost cluster still cannot vouch for their founding.

**Cost.** At most one more request to each node, and 3 s if a listed node is silent.

**Test.** `nodesim.TestRemovedNodesConfirmFoundingToSuccessors`.
