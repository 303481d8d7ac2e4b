# After an oversized request, an idle connection counted as stalled

**Found** by a model that tested the clients. 387382e has it too.

**Symptom.** A connection sent a request of 5 MB, got its error, and stayed idle. With 241 of 300 connections in use, it was closed within 2 s, with its `WATCH`.

**Cause.** The node waits for the rest of a refused request, which it skips. Only the next complete request ended that wait, so eviction took the connection for a stalled one.

**Fix.** The wait ends with the skip. The same connection now stays open.

**Test.** `server.TestConnectionIsNotStalledAfterARefusedRequest`.
