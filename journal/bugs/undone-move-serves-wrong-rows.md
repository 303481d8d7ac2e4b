# A halted replica served its wrong rows after an undone replacement

**Found by** a model that tested the membership fixes.

**Symptom.** `verify` halted a replica with an altered row. Its node's replacement was begun and undone, and the node then returned that row.

**Cause.** The halt is in the log. A move gives a halted replica a new log, while the old node keeps its store until the move ends.

**Fix.** The halt also writes a marker into the store's directory. A marked store is quarantined when it would open without its log. Discarding the store together
with the halted log was rejected on paper: after the step "start", that happens on the other node.

**Test.** `cli.TestUndoneMoveOfHaltedReplicaServesNoWrongRow` and `node.TestMarkedStoreOpensOnlyWithItsLog`.
