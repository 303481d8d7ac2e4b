# A node was ready during a restore

Row R1, script `node_is_ready_during_restore`. **Found by** a model that tested the reports.

**Symptom.** `/readyz` returned 200 while every command was refused for an unfinished restore.

**Cause.** The check covered a restore phase that is unknown after an upgrade, but not one that is known.

**Fix.** It fails with a cause of its own, which `onetrip local` accepts at its start, since the restore could otherwise not be resumed there. A load balancer in front of the admin addresses must not depend on `/readyz` during a restore.

**Test.** `nodesim.TestNodeIsNotReadyDuringARestore`.
