# One node's failure during a vote blocked every later change

**Found by** a model that tested `init`, `reconfigure` and draining.

**Symptom.** On three sites, a node failed for good during the vote on "drain and stop" of another. Every `reconfigure` then waited for the dead node to serve.

**Cause.** Paxos must complete the accepted stop first, and that waited for redundancy, because a stop destroyed a copy.

**Fix.** A stop [destroys nothing now](replacement-ends-partition.md). A change that removes an unreachable node of the partition completes the stop
without waiting, restarts the stopped replica from its log, and then replaces the dead one. An unrelated change still waits.

**Cost.** That partition refuses commands from the stop until its replica votes again.

**Test.** `node.TestUnfinishedStopDoesNotBlockRepair`.
