# Nodes of a large site named different masters

**Found** by a model that reviewed [the stable topology](topology-reload-loses-watch.md).

**Symptom.** In a site of 17 nodes, the master was killed and started again. 20 s later, the five nodes that had been asked during the failure
still named another master. A client that reloads from such a node changes its master, which can separate an `EXEC` from its `WATCH`.

**Cause.** Links inside such a site close after 10 s without use, and a node kept the last state that it had seen. A request for the topology opens the links, but is answered first.

**Fix.** A node keeps the link to a replica that does not serve in use, until it serves again.

**Cost.** Those nodes keep dialling a dead neighbour, as the nodes of a small site do.

A node that had not used that link since the failure also [named the dead node](large-site-names-dead-master.md) in its first reply.

**Test.** `router.TestReturnOfNodeBehindOnDemandLinkIsSeenWithoutRequests`.
