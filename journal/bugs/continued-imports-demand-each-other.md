# Two unfinished imports each demanded `--continues` of the other

**Found** by a model that tested the operator's tools, at c147650.

**Symptom.** After two interrupted imports, `--continues A --stale-keys delete` failed and advised `--continues B`, which failed and advised A.

**Cause.** The refusal for B's stale keys came before the deletion of A's, so no run made progress.

**Fix.** A run that names an import and asks for the deletion deletes that import's stale keys before it refuses.

**Test.** `transfer.TestAdvisedContinuationsEndAfterTwoUnfinishedImports`.
