# Commands that arrive late make a healthy replica refuse new ones

**Found by** `nodesim.TestSlowestSiteCommitsDuringABulkLoadElsewhere`, which failed in 2 of 20 seeds, and in 1 of 48 at 05be01f4. The planned switch that coincided with it was a false lead.

**Symptom.** While a slow site sent its clients to another, a few new commands of both sites got `-OVERLOADED` at once, although a bulk load is only to be slowed.

**Cause.** A trace of each refusal showed that the slow site forwarded a backlog whose commands were about 1.9 s old. Some reached their start deadline after 12 to 60 ms in the healthy replica's queue.
Admission took each expiry for a client that does not slow down, and kept only its short queue, which the bulk load filled.

**Fix.** Only an operation that has waited the whole `maxAdmissionWait` in that queue, or finds it full, starts the shedding. A late one is still refused.

**Cost.** If all commands arrive over 0.9 s old, the queue stays long until it is full. One comparison for each expired operation.

**Tests.** `partition.TestOperationThatArrivesJustBeforeItsStartDeadlineStartsNoShedding`. The simulation passes seeds 1 to 60.
