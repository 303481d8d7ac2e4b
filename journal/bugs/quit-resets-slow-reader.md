# A slow reader that kept sending after `QUIT` lost replies

**Found** by a model that reproduced a suspicion of an earlier tester.

**Symptom.** A client pipelined 25 `GET`s of 100 kB, an `INCR` and `QUIT`. It read 30 kB a second, and kept sending `PING`. After 60 s its connection was reset, with 1.8 of 2.5 MB read.
The `INCR` had taken effect. A client that sent nothing after `QUIT` got every reply.

**Cause.** `discardInput` closed the socket `WriteTimeout` after the kernel had taken the last reply, even if the client was still reading the send buffer of up to 4 MiB.
Input at the closed socket [destroyed that buffer](drain-discards-replies.md). A protocol error takes the same path.

**Fix.** The timeout restarts whenever the client acknowledges bytes, as it does while the node writes. The same client now gets every reply, after 86 s.

**Cost.** Such a client keeps its connection until it has its replies. Near the connection limit it is still closed after 1 s, and a drain keeps its own timeout.

**Test.** `server.TestSlowReaderThatSendsAfterQuitGetsEveryReply`.
