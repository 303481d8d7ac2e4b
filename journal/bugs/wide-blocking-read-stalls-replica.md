# A blocking read of many streams stalls its replica

Row C3, script `wide_blocking_read_stalls_replica`. **Found** by a model that tested the limits.

**Symptom.** One `XREAD BLOCK` of 16,000 streams made unrelated writes wait for seconds or get `-NOQUORUM`.

**Cause.** The name of the waiter's queues contained all keys and IDs, and the table hashed it several times for each key, under a mutex for which the executor waits.

**Fix.** The name is the SHA-256 digest of that text, which is computed once, outside the mutex.

**Test.** `server.TestQueueNameDoesNotGrowWithStreamCount`.
