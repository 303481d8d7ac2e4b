# A pipelined `EXEC` runs behind a failed `WATCH`

A lead from reading the code, script `pipelined_exec_ignores_failed_watch`. **Found** by a model that tested the clients.

**Symptom.** A pipeline had `WATCH`, 600 `GET`s, `MULTI`, `DECR` and `EXEC`. The `WATCH` got `-NOQUORUM`, and the transaction ran in 10 of 10 attempts.

**Cause.** Once its error had been sent, a failed `WATCH` [refused only a transaction in its own slot](failed-watch-aborts-next-transaction.md). That relied on `-CROSSSLOT`, which transactions no longer get.

**Fix.** It refuses the connection's next transaction with `-OVERLOADED`, whatever its slots, unless the key is watched again.
redis-py is exempt: it always waits for the reply to `WATCH`, so a failed one leaves no state, as in Redis.

**Cost.** An unrelated transaction on a pooled connection needs one retry after a failed `WATCH`.

**Tests.** `server.TestReportedWatchFailureRefusesTheNextTransaction` and `TestWatchRefusedBehindFullPipelineRefusesOnlyTheNextTransaction`. They replace two that expected the transaction to run.
