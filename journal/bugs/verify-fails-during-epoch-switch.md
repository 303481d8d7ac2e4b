# `verify` failed just after an epoch had ended

**Found** by the full CI at bce75fd3, once: `security.TestCertificatesReloadUnderLoad` ran `verify` right after a node's restart.

**Symptom.** `only 0 of 7 replicas answered`, 32 ms after the request. The error named no cause.

**Cause.** `verify` takes the epoch of its position from a replica's published status, which is up to 100 ms old. After a seal, the checkpoints reach the next epoch
within 20 ms, so every replica answered that it had passed the position. The five attempts followed each other without a pause, and all read the same status.
That needs links on which an attempt takes a few milliseconds, such as zones of one region. A planned switch does not show it, since its old epoch executes for another 350 ms.

**Fix.** A replica that has passed the position answers with the position after its checkpoint, and the next attempt lies above all such answers.
That also covers a status from a replica that is far behind. The error of `verify` now includes the first replica's cause.

**Rejected.** A pause between the attempts would depend on the age of the status. Publishing the status at each new epoch would not help when it comes from a lagging replica.

**The other commands** do not have the defect. A backup, an export and a listing read their position on the replica's loop (`FindCurrentPosition`), and a pin follows
the end of its epoch. `scheme set` polls the status until it shows the policy. The background comparison repeats its range after 10 s.

**Test.** `nodesim.TestVerifySucceedsDuringEpochSwitch`, and a mutation.
