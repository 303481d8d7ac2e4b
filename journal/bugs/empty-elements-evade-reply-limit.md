# Empty elements evade the limit on a reply

Row C7, script `empty_elements_evade_reply_limit`. **Found** by a model that tested the execution.

**Symptom.** A transaction with a token and 100,000 `LRANGE`s of 500 empty strings made every replica build a reply of 300 MB.

**Cause.** The limit counted only the content of bulk strings. Integers need no limit: `LPOS` is charged work for each, and the others are bounded by the arguments.

**Fix.** A reply may have 1,048,576 empty values. Every replica counts them, also one that discards the reply, since the limit rolls a write back.
For that reason it applies to proposals from cluster version 2, and to reads at once. Counting the framing toward the 4 MiB would have refused replies that the manual allows.

**Test.** `command.TestReplyIsLimitedInEmptyValues`.
