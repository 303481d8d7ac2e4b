# A new partition ignored `scheme set`

**Found by** a model that tested `init`, `reconfigure` and draining.

**Symptom.** After `scheme set leader` and a growth, the new partition ran `auto`.

**Cause.** Every founding used the `scheme` of the configuration file.

**Fix.** A partition that `reconfigure` founds takes the policy of the first partition. The step waits while that one does not serve, as the
slot moves after it would.

**Test.** `nodesim.TestNewPartitionTakesSelectedScheme`.
