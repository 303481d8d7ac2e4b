# A transaction that got -CHECKFAILED committed later

**Found by** a model that tested the client libraries. ioredis and redis-py resend transactions.

**Symptom.** A hold failed its check, and the customer was told so. The stock returned, and a delayed duplicate with the same token took it.

**Cause.** Only a transaction that took effect recorded its token.

**Fix.** From payload version 8, a failed transaction records its error. A duplicate gets that error, and `RESOLVE` replies `aborted`.
A plain abort would need no fingerprint or reply, but a library that resends after a lost reply would then get `-ABORTED`, and the program would not learn which check failed.
A failed hold now costs a token's row, as a successful one does.

| Other failure | Recorded | Reason |
| --- | --- | --- |
| A rollback for an error, or a transaction beyond the limit on its reply or on stored values | Yes | These depend on the rows, so a duplicate could succeed |
| A failed `WATCH` | No | Its marker never returns, so every duplicate fails. The usual retry loop keeps its token |
| An error while queueing | No | It depends only on the request |
| `-NOQUORUM`, `-OVERLOADED`, also from execution | No | They refuse one attempt, and ask for a retry with that token |
| `ONCE` with an `APPEND` beyond 1 MiB, a seventeenth counter or a bad duration of `GETEX` | No | The manual promises that this refusal leaves the token usable, and a duplicate cannot be told from that retry. A program that gives up sends `RESOLVE` |

**The checker.** `test/promises` required a failed check to be false during the attempt that reported it. It now allows any time from the token's first attempt that can have run until its first failure,
and forbids a commit or another error with that token in any order.

**Tests.** `TestFailedTransactionSettlesItsToken` and `TestLoggedFailedCheckLeavesNoRecord`. With the new rule applied to version 7, `TestReleasedLogReplaysToTheRowsOfItsRelease` fails, and `verify` finds differing replicas in `TestDataOfEveryReleaseOpensWhole`.
