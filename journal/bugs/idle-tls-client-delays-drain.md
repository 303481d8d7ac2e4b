# An unreachable TLS client delayed a drain

**Found by** a model that read the code of the drain.

**Symptom.** With TLS, an idle client whose machine had gone made a node's stop last until the timeout for the delivery of replies. No reply was at stake.

**Cause.** The drain waits until at most one byte, the end of the stream, is unacknowledged. TLS sends the alert `close_notify` before that.

**Fix.** The socket records how many bytes of the alert it wrote, and the drain allows for exactly those. A fixed allowance could hide the end of a reply.

**Test.** `server.TestDrainDoesNotWaitForUnreachableIdleTLSClient`, which drops the client's acknowledgements with a socket filter.
