# A `WATCH` behind a full pipeline aborted an unrelated transaction

**Found** by a model that reviewed [the earlier fix](failed-watch-aborts-next-transaction.md).

**Symptom.** At a cut-off site, a `WATCH` behind an `MGET` of 9,000 keys got `-OVERLOADED`. After the heal, a transaction in another slot got `-EXECABORT`.

**Cause.** The server refused that `WATCH` itself, and queued the error as a plain reply. So the watch was never marked as reported.

**Fix.** The request carries the watch's results, as one that the router refuses does.

**Test.** `server.TestWatchRefusedBehindFullPipelineDoesNotAbortTransactionInAnotherSlot`.
