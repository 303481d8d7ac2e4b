# `backup --follow` waited indefinitely for nodes that were gone

Row O8, scripts `follower_hangs_after_node_replacements` and `follower_hangs_after_authority_replacement`. **Found by** models that tested changes of the membership and the operator's tools.

**Symptom.** Once its original nodes were replaced, or their certificates came from a new CA, the command saved nothing and did not exit, so no supervisor restarted it.

**Cause.** It read the members' addresses once, and had no timeout for a cluster that does not answer.

**Fix.** It reads the addresses each second. It exits 1 once no node has answered for the two minutes after which every replica has dropped its changes.
It does not reload its CA file: the command that a supervisor then starts does.

**Cost.** One admin request a second.

**Test.** `nodesim.TestFollowerOutlivesItsNodesAndEndsWithItsCluster`.
