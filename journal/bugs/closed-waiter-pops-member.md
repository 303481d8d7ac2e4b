# A waiter that has closed still pops

Row L7, scripts `closed_tls_waiter_loses_job` and `closed_waiter_pops_member`. **Found** by models that tested the clients and the known issues.

**Symptom.** A job that was pushed 3 s after its only waiter had closed was popped, and nobody received it.

**Cause.** The node read nothing during a wait, and checked only the TCP state. Python's asyncio sends the alert `close_notify` and keeps the TCP connection for 30 s.
A FIN can also be behind more input than the socket buffers hold.

**Fix.** A waiter reads its socket into a buffer whenever input arrives, as Redis does, so it sees the end of the stream. The buffer counts as client memory.
If that is full, or the buffer has 32 MiB, a close could be hidden again, so the command gets `-OVERLOADED` without a further attempt.
Failing the wait as soon as the kernel's buffer is full was rejected: a pipeline of 512 KiB behind a `BLPOP` is legitimate.

**Cost.** A longer pipeline behind a waiting command used to be slowed down, and now ends that wait. Outside Linux a socket cannot be read without waiting, so nothing changes there.

**Tests.** `server.TestWaiterThatSendsCloseNotifyPopsNothing`, `TestWaiterThatClosesAfterLongPipelinePopsNothing`, `TestRequestsBehindWaiterRunInOrder` and `TestWaitFailsIfRequestsBehindItExceedClientMemory`.
