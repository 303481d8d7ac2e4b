# A salvage lacks the write that caused a halt

**Found by** a model that tested the [halt after a crash at a reply](crash-after-reply-hides-lost-write.md). 387382e lacks the write too, and does not halt. It is open.

**Symptom.** With one of three sites down, a node acknowledged a write and was killed at once. The third site was rolled back and wrongly trusted. The partition halted when the first returned,
but a salvage of that node lacked the write, in 4 of 4 runs. With the kill 1.5 s after the reply it had it. The time that the salvage printed preceded the write, as documented.

**Cause,** by reading. A salvage reads executed state, and the vote that decided the write was not logged.

**Fix.** None was attempted. It has no test of its own; `TestOnlyAFalseStatementLosesTheWriteOfARolledBackVolume` shows the loss.
