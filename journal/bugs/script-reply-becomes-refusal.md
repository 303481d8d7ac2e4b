# A script's reply is taken for the node's own

A lead from reading the code, script `script_reply_becomes_refusal`. **Found** by a model that tested the clients.

**Symptom.** A script wrote a key, and returned the text of the refusal for overdue refunds. The client got the node's `-OVERLOADED`, which promises no effect.
By reading, a script that returned the text of `-UNKNOWN` made its connection miscount those replies, and so release a blocked key early or never.

**Cause.** `finishOperation` and `countUnknownWrites` compared the bytes of a reply.

**Fix.** Each of those two replies is one shared slice, and they compare its address. The router substitutes that slice by the outcome of a forwarded reply.
A separate result of `Execute` would have passed through the state machine, the pieces and the replica for one rare case.

**Tests.** `partition.TestScriptReplyIsNoRefusal` and `server.TestScriptReplyIsNoUnknownOutcome`.
