# Parts of the listed libraries fail

Row R4, and the script `worker_exits_after_outage`. Models that tested the libraries and the clients found them. `TestListedLibrariesRunWhole` has a case for each.

asynq's `GetQueueInfo` failed because its script calls `MEMORY USAGE`. Cluster version 2 has that command, which samples a collection's first entries as Redis does (`TestMemoryUsage`). The others are open.

| Call | Cause | What a fix needs |
| --- | --- | --- |
| `reset` of limits | Its script calls `KEYS` | A script that reads every partition |
| rq's `Queue.empty` and `Queue.delete` | Its script builds keys outside the slots of `KEYS` | Undeclared keys in any slot |
| `onetrip_exec` on two slots in a pipeline of ioredis's cluster client | The library refuses it by its own table of keys | A change in the library, or another encoding of the call |
| A busy rq or Celery worker whose site is cut off for 5 s | Both exit at an error reply. Celery pops a task and then records it, so a refusal in between loses it | A change in the library; see below |

The first two are new features, and Redis Cluster confines both scripts too:

- The `KEYS` of limits is followed by `DEL` in one script, so it must be ordered with every write of every partition. A proposal declares only the slots of its keys (rule 20), and here the one key is a pattern.
  With a `redis+cluster://` URL, the library lists the keys itself. Its `reset` then deleted 4 of 4 keys on two nodes a site.
- rq's script learns each job's key from the queue, and those keys are in any slots. The partitions of a transaction are fixed before it runs, and the script ends at its first undeclared key.
  Repeating it with that slot would take a round trip for each job, so it would exceed the deadline from about 20 jobs on ring7.

For the third, ioredis sends nothing: `Pipeline.exec` rejects any command whose keys have several slots. `autoPipeliningIgnoredCommands: ["fcall"]` avoided that for automatic pipelines.

## No reply keeps a busy worker running

Without a majority, a node can answer a write with an error, close the connection, or stay silent. Silence breaks the promises that such a write is refused, and within 4 s.

Closing was the proposed fix. But rq 2.4.1 retries a lost connection only while it waits for a job. Anywhere else, `Worker.work` quits at any exception.
Against Redis 8.8, which was killed for 5 s, a busy worker exited with `ConnectionError` in 3 of 3 runs. So it needs a supervisor with Redis too.

Celery's pop commits before the outage, and its record cannot commit during it. No node can undo the pop, since it is the same request as that of a consumer that records nothing.
Whether Celery keeps the task after a closed connection was not tested.
