# A slot move on long links refused DBSIZE and SCAN

**Found by** a model that tested the core with round trips of up to 600 ms. The second release has it too.

**Symptom.** During `slots rebalance` with no fault and round trips of 450 ms or more, `DBSIZE` and `SCAN` got `-NOQUORUM` after 2.5 to 3 s. Commands with keys waited at most 1.8 s.

**Cause.** A read without keys sees the checkpoint, which must therefore have the imported rows. The replica concluded that only from the slot table of its stable epoch.
So the read waited for the fence, the last pass and then the destination's own planned switch, which together exceeded its timeout.

**Fix.** The replica asks the state machine for the slots' markers as of the stable position. All steps of an import declare those markers, so the earlier ones have lower positions,
and the checkpoint that precedes the read has every row. Markers of slots that the stable epoch already owns are not read. A `STALEGET` of several keys uses the same check.

| Three sites, 600 ms, 30 s of moves, one run each | Refused `DBSIZE` and `SCAN` | Slowest |
| --- | --- | --- |
| Before | 30 of 269 | 3.0 s |
| After | 0 of 253 | 1.4 s |

**Cost.** Until the switch, each such read looks up the markers of the arriving slots, and batches run on the loop, as they already did for commands with keys.

**Tests.** `nodesim.TestSlotMoveOnLongLinksRefusesNoKeyCount`, `replica.TestRule10KeylessReadDoesNotWaitForAdoption` and `machine.TestHasImportedIgnoresStepAbovePosition`.
The fake machine of `replica.TestRule10KeylessReadWaitsUntilImportIsStable` now has its import just above the stable position; its assertions are unchanged.
