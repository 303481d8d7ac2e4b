# `scheme set` skipped a partition that was being added

**Found by** a model that tested the operator's tools.

**Symptom.** A growth was interrupted after the new partition had its first epoch. `scheme set leader` printed "every partition runs leader". After the growth, half of the slots still had the policy `auto`.

**Cause.** A new partition copies the policy when it is founded, but `scheme set` saw it only once the membership listed it as active.

**Fix.** After the active partitions, the command reads the membership again and switches those that are being added. One that is added later copies the new policy.

**Cost.** The command exits 1 while a new partition is listed but does not serve yet, since its founder may already have read the earlier policy. The active partitions have switched by then.

**Test.** `nodesim.TestSchemeSetCoversPartitionThatIsBeingAdded`.
