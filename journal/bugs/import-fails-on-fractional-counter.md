# An import failed if a hold of a counter with a fraction was due

**Found by** a model that tested the operator's tools.

**Symptom.** A wallet was `10.5`, and its hold expired during the import. The import stored the right values, but exited 1 and blamed other writers, at every attempt.

**Cause.** Refunds reach fractions from cluster version 2 on. The import's final comparison still added them only to 64-bit integers.

**Fix.** The comparison uses the executor's decimal sum. It also accepts the unchanged value, which cluster version 1 leaves.

**Test.** `backup.TestImportExpectsRefundsInACounterThatIsNoInteger`.
