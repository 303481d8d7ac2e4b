# `backup --follow` needed a majority of the nodes

**Found** by a model that tested the operator's tools.

**Symptom.** Three sites had two, one and one nodes, and the site with two was down. Writes and a plain `backup` worked, but `backup --follow` exited 1 after a minute with `the node does not reach a majority of the nodes`.

**Cause.** A node confirms a lease only if it reaches a majority, so that the command leaves a node that is cut off. It counted nodes instead of each partition's replicas, and a follower cannot start without its first lease.

**Fix.** A majority of each partition's replicas also suffices. A majority of the nodes still does, since a follower would otherwise keep changing nodes during one partition's outage.
By reading, the other majorities of the tools count sites or one partition's replicas.

**Cost.** None. No message or file changed.

**Tests.** `nodesim.TestFollowerStartsWithoutTheSiteThatHasHalfOfTheNodes` failed before the fix. `TestLeaseRenewalNeedsAMajorityOfTheNodesOrOfEachPartition` has the cases that did not change.
