# verify waited a minute for halted replicas

**Found by** a model that tested a wrong `trust-disk`.

**Symptom.** On a partition whose three replicas had halted, `onetrip verify` printed the right report after 60 s.

**Cause.** A halted replica takes no data, so it never reaches the position of a comparison, but its node waited for that until the call's timeout.
A replica whose contradicting history is in a later epoch had passed the position, which made `verify` try five times.

**Fix.** A replica that is halted answers so at once. The same run then took 0.02 s, with the same report and exit status.

**Test.** `nodesim.TestVerifyDoesNotWaitForHaltedReplicas`.
