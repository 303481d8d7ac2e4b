# A node refuses the keys of a partition that serves

**Found by** a model that tested the core. It is open, and 387382e has it too.

**Symptom.** Three sites had three nodes each. One site's replica of partition 0 was killed, and both other sites' replicas of partition 1. The last node of partition 1 then answered
every command on partition 0 with `-NOQUORUM`, in 3 of 3 runs, while its neighbour committed them. With one of those two replicas running, no command failed.

**Cause.** A node's only peers at other sites are the replicas of its own partitions, and `findNearestDetour` chooses among those. So it takes the loss of a partition's majority, and of the other partition's replica at this site.

**Not built.** A neighbour's detour would add a hop, a second kind of advertisement, and a rule against loops, and does not exist in a site of two nodes. The general fix opens links to any node of another site on demand.
Either changes the leases on which the outcomes of forwarded writes depend, which was too much risk for a refusal beside a partition that is already down.

**Test.** `router.TestNodeWithoutRemotePeersReachesAServingPartition` is expected to fail.
