# A node of a large site named a dead master

**Found** by a model that read the code for [an earlier fix](large-site-keeps-old-topology.md).

**Symptom.** In a simulated, idle cluster of three sites of 17 nodes, a client's master was killed. 5 s later, all 16 other nodes of its site named it
in their first reply to `CLUSTER SLOTS`. Asked again 2 s later, all named the same running node.

**Cause.** Links inside a site of more than 16 nodes close after 10 s without use, so a node does not see its neighbour fail. A request for the topology opens the links, but is answered first.
Each node learns separately, so a reload from another node can name the dead master again.

**Fix.** The reply waits until each link has opened or failed, and is built from the state at that moment instead of the last poll. Treating an unopened link as dead would have made the nodes of a healthy site disagree.

**Cost.** In such a site, the first request after 10 s waits for the links, 0.4 s if a neighbour is dead. Smaller sites never wait.

**Tests.** `nodesim.TestFirstTopologyOfLargeSiteOmitsDeadNode` and `router.TestFirstTopologyOmitsDeadNodeBehindOnDemandLink`.
