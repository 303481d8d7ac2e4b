# A client that reads slowly is reset

**Found** by a model that tested the clients. 387382e has it too.

**Symptom.** A client read 12 MB of replies at 15 kB/s. After a minute the node reset it as one that does not read, and it lost the reply to an `INCR` that had run.

**Cause.** A batch of replies had one deadline, and the writer continued only when the socket was writable. Linux reports that once a third of the send buffer, of up to 4 MiB, is free.

**Fix.** A blocked write polls the unacknowledged bytes 60 times in each timeout, and fails only when they have not fallen for a whole one. The same client now gets every reply.
A node near its limits still closes a connection that takes a second for a batch.

**Cost.** One wake-up a second for each blocked connection. A write that does not block is unchanged.

**Test.** `server.TestSteadySlowReaderGetsEveryReply`, with and without TLS.
