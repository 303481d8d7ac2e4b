# `reconfigure` counted a blocked replica as redundancy

**Found by** a model that read the code.

**Symptom.** In the node simulation, with the loop of one of three replicas blocked, `reconfigure` began to drain another. Only that
replica's own refusal, which covers a bare majority and no margin, prevented its stop.

**Cause.** It asked each node for a flag that the loop sets. A blocked loop leaves that flag as it was.

**Fix.** Every step uses the check of `safe-to-stop`: the stable position must be at most 2 s old, and the voters connected. The drain of a replica that is itself blocked no longer holds up its replacement.

**Cost.** A move waits while the other replicas are over 2 s behind.

**Test.** `nodesim.TestBlockedReplicaIsNoRedundancyAndCanBeReplaced`.
