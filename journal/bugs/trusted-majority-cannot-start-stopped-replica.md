# A trusted majority could not start a stopped replica

Row O8, script `trust_disk_cannot_resume_stopped_replica`. **Found by** a model that tested the runbooks.

**Symptom.** All sites lost power while `reconfigure` had stopped a replica. A bare majority returned and was trusted, but the partition refused commands until the last site was back.

**Cause.** That replica starts only after further memberships, and `--trust-disks` was honoured only for a change that removes an unreachable acceptor.

**Fix.** It is also honoured while a move has stopped a replica. The remaining steps of the change still wait for a sufficient quorum, since service does not depend on them.

**Test.** `nodesim.TestTrustedMajorityResumesStoppedReplicaWithoutReplacingTheAbsentSite`.
