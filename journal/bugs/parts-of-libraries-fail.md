# Parts of the listed libraries fail

Row R4, and the script `worker_exits_after_outage`. Models that tested the libraries and the clients found them. All are open, and `TestListedLibrariesRunWhole` has an expected failure for each.

| Call | Cause | What a fix needs |
| --- | --- | --- |
| asynq's `GetQueueInfo` | Its script calls `MEMORY USAGE` | A new command |
| `reset` of limits | Its script calls `KEYS` | A script that reads every partition |
| rq's `Queue.empty` and `Queue.delete` | Its script builds keys outside the slots of `KEYS` | Undeclared keys in any slot |
| `onetrip_exec` on two slots in a pipeline of ioredis's cluster client | The library refuses it by its own table of keys | A change in the library, or another encoding of the call |
| A busy rq or Celery worker whose site is cut off for 5 s | Both reconnect after a lost connection, and exit at an error reply. Celery pops a task and then records it, so a refusal in between loses it | Closing the connection instead of `-NOQUORUM`, which turns a definite refusal into an unknown outcome for every client |

No fix was tried. The first three are new features.
