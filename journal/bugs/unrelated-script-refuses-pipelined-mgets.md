# A script on an unrelated key gets the `MGET`s of its pipeline refused

Script `unrelated_script_refuses_pipelined_mgets`. **Found** by a model that tested the clients.

**Symptom.** On an idle cluster of four partitions, one pipeline had 1,000 `MGET`s of three slots with a common key, and then one `EVAL` in a fourth slot.
From 231 to 1,000 of its commands got `-OVERLOADED`. `EVAL_RO` and `EXPIREAT` did the same.

**Cause.** Before a script, the router repeated every unfinished read of the connection, whatever its slots. It did not defer a script as it defers a write, so each read became a transaction of its own.
Those queued on the common key, and exceeded its window.

**Fix.** A script follows only the reads that have one of its slots (`router/spanning_script.go`). A writing script behind a long chain in its slots is deferred, so the chain becomes one transaction.
Each later operation in those slots follows the deferred script. The script above has no error in three pipelines, also with the `EVAL` in a slot of the reads.

**Cost.** A deferred script waits one or two round trips. From a connection's first script behind such a read until its last one is answered, the router decodes the slots of each of its operations.
A chain is still repeated one by one before an `EVAL_RO` in its slots, and before a second operation in the slots of a deferred script, as before one on the key of a deferred write.

**Tests.** `router.TestScriptRepeatsOnlyTheReadsInItsSlots`, `TestScriptWaitsForTheRepliesOfALongChainInItsSlot` and `TestOperationInTheSlotOfADeferredScriptFollowsIt`, with two mutations of rule 21.
