# `reconfigure` and `trust-disk` never timed out

**Found by** models that tested `reconfigure` and the operator's tools.

**Symptom.** With a node behind a proxy that reset connections, `reconfigure --timeout 5s` still ran after 40 s. `trust-disk` at a paused node still ran after 130 s.

**Cause.** Any change in the text of the wait reason counted as progress, and that text had an ephemeral port. `trust-disk` sent its request without a timeout.

**Fix.** Only another step, or another count of remaining slots, is progress. Every short admin request has the timeout of a minute. `reconfigure` also names the founding
of its first answer in later requests, so it cannot continue at another cluster.

**Test.** `TestOnlyStepsAndSlotsAreProgress` and `TestRequestToPausedNodeTimesOut` in `internal/admin`, and `nodesim.TestReconfigurationStaysWithItsCluster`.
