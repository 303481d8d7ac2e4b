# A script that reaches a command's limit keeps its earlier writes

Row W5, script `script_above_size_limit_is_half_applied`. Found by a model that compared scripts with Redis.

**Symptom.** A script took stock, and its `APPEND`, `HSET` or `SETBIT` then exceeded 1 MiB. The stock stayed taken without an order, although the manual says that a limit undoes a script.

**Cause.** `CallCommand` listed three limits that abort a run. Any other was an ordinary error reply.

**Fix.** The errors of limits have a type, and under cluster version 2 each of them aborts the run. A script can no longer catch one with `pcall`.

**Tests.** `TestEveryLimitUndoesAScript` and `TestScriptThatALimitUndidNeverRunsUnderItsToken`. `TestScriptThatCatchesALimitErrorRunsOnce` now runs under cluster version 1, the only one in which its script exists.
