# Importing a corrected counter lost a refund

**Found** by a model that tested the operator's tools, at c147650.

**Symptom.** A file had an invalid line for a counter of 97, and a valid hold that refunds 3 to it. Import listed the line and stored the hold, which expired and created the counter with 3.
The documented next step, importing the corrected line, set it to 97 and exited 0. Three seats were never sold.

**Cause.** An invalid line left no trace in the plan, so its key counted as a counter outside the source.

**Fix.** If a line with any part of a JSON object is rejected, so is each key that refunds to a rejected name, or to a counter that no valid line has, and so on along chains of refunds. The second condition is needed because
a damaged line may not show its true name. Refusing the whole file would be simpler, but import promises to store the rest.
The first version applied the rule after any invalid line, even plain text, and failed `TestFileImport`.

A model that tested this fix found a related case: a hold's line, and a later, invalid line that sold the same seat. The hold was stored and refunded a seat that the corrected line then sold. Such a hold is omitted too.

**Cost.** Such a file takes two more passes over its sorted rows. A hold whose counter really is outside the source waits for the second import too.

**Test.** `transfer.TestImportOfCorrectedCounterLosesNoRefund` and `TestImportOmitsHoldWhoseLaterLineIsInvalid`.
