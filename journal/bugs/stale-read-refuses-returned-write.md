# A `STALEGET` made the write before it fail

**Found** by a model that tested the clients, at c147650. No release had it.

**Symptom.** Under the scheme `leader`, a pipeline of `SET k` and `STALEGET k` got `-NOQUORUM` for the `SET` at healthy sites while the leader was cut off for 0.7 s.

**Cause.** The router refuses a [returned](excluded-replica-keeps-requests.md) request once a later one on its key has been answered. It counted a stale read too, which never waits for a write in flight.

**Fix.** A stale read does not count.

**Test.** `router.TestReturnedWriteRunsAfterLaterStaleReadOfItsKey`.
