# An idle cluster answered `-OVERLOADED` after a fault

**Found by** a review of the tests that changed after 387382e. The router's random faults had begun to accept a late `-OVERLOADED`.

**Symptom.** A command waited behind its connection's earlier ones at a failed node, and got `-OVERLOADED` after 1.9 s, without any load. 387382e answered `-NOQUORUM`.

**Cause.** With [one deadline for each request](../design/request-deadline.md), every command that was too late to start counted as shed. If a stalled link took the rest of its time,
the next hop's refusal also started a throttle.

**Fix.** A command that has waited for its route, and is refused for its deadline, gets `-NOQUORUM` and starts no throttle. It keeps `-OVERLOADED` if its partition was throttled meanwhile.
Two narrower conditions failed the restored test: lateness at the handover, and a wait of more than half of the time.

**Test.** `checkCall` in `internal/router` accepts no `-OVERLOADED` again, in `TestFaultRow12EachReplyReachesItsOwnRequestDuringFaults` and the other tests with random faults.
