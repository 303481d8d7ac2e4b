# A node of a large site names a dead master

**Found** by a model that read the code for [an earlier fix](large-site-keeps-old-topology.md). The bug is open.

**Symptom.** In a simulated, idle cluster of three sites of 17 nodes, a client's master was killed. 5 s later, all 16 other nodes of its site named it
in their first reply to `CLUSTER SLOTS`. Asked again 2 s later, all named the same running node.

**Cause.** Links inside a site of more than 16 nodes close after 10 s without use, so a node does not see its neighbour fail. A request for the topology opens the links, but is answered first.
Each node learns separately, so a reload from another node can name the dead master again.

**Fix.** None was tried. The reply could wait until the links have opened or failed.

**Test.** `router.TestFirstTopologyOmitsDeadNodeBehindOnDemandLink` is expected to fail. It checks the list of interrupted partitions, from which the topology is built. Its control, with permanent links, passes.
