# Blocked clients are in no memory budget

Row C7, script `blocked_readers_exceed_memory`. **Found** by a model that tested the limits.

**Symptom.** 900 connections that each waited for 500 streams took a node of 256 MiB far past that, and nothing was refused.

**Cause.** A waiter retains its arguments, a probe and a queue for each key, about 900 bytes, and no account was charged.

**Fix.** A wait is charged 1 KiB and the probe's payload for each key, as client memory. Without that memory the command gets `-OVERLOADED` after its first attempt.

**Test.** `server.TestWaitersAreChargedToClientMemory`.
