# A script that replies `-CROSSSLOT` keeps its earlier writes

**Found** by a model that tested the clients, at 51c30799.

**Symptom.** The manual's script ran with a counter outside the seat's hash slot. It replied `-CROSSSLOT`, which means that nothing ran, but the seat was held and `RESOLVE` replied `committed`.

**Cause.** The error of `ONEXPIRE`'s parser reached the script like any other, and the writes before a raised error stay.

**Fix,** under cluster version 2. That error undoes the script and its transaction, as a limit does.

**Cost.** `pcall` cannot catch it.

**Test.** `TestCounterInAnotherSlotUndoesAScript`.
