# A node without a replica passed `/readyz` while cut off

**Found by** a model that tested `init`, `reconfigure` and draining.

**Symptom.** A node beyond `partition_count` answered `-NOQUORUM` to every command, and `/readyz` with 200.

**Cause.** Readiness looked only at the hosted, active replicas, so it held with none.

**Fix.** A node also needs a route to a serving replica of some partition.

**Test.** `nodesim.TestForwardingNodeIsReadyOnlyWithMajority`.
