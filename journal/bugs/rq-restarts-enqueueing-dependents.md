# rq fails a successful job that has about 75 dependents or more

Script `rq_never_finishes_job_with_dependents`. Found by a model that tested the clients. Open.

**Symptom.** On ring7 a job with 100 dependents stays `started` for five minutes and then becomes `failed`. No dependent is enqueued.

**Cause.** rq 2.4.1 watches the finished job's hash, and then sends `SMEMBERS` and `HGET` for each dependent, one after the other. Meanwhile the worker's heartbeat writes that hash every 30 s.
Once the reads take longer than that, each `EXEC` is null, and rq starts over until its timeout. A trace with `MONITOR` on Redis 8.8 showed those commands.

At 51c30799, a job with 1,100 dependents on ring7 was `failed` after 551 s, with none enqueued. On three sites with round trips of 16 to 30 ms, its worker had not finished after 150 s.

**Why the server cannot fix it.**

1. The heartbeat modifies the watched key, so `EXEC` must be null after it. The node cannot ignore the fields that the connection has not read, since rq also reads on its other connections.
   Nor can it delay the heartbeat beyond that write's deadline of 4 s.
2. So all reads must fit between two heartbeats. rq sends each only after the previous reply. The repeated `WATCH` is already answered by the client's node.
3. A read must see every write that was acknowledged before it was sent. Two ways avoid a round trip for that. Each write waits for the reader's site, which stops writes when that site fails.
   Or it waits until that site's lease has expired, which needs bounded clocks. That is [local reads](../../docs/local-reads.md).
4. A check at `EXEC` cannot replace the round trip: the stale reply has been sent by then, and no `EXEC` may follow.

Without local reads, n dependents therefore take 2n round trips, which exceed 30 s for some n.

| With 100 dependents on ring7 | Result |
| --- | --- |
| Local reads | Finished in 8 s |
| `rq worker -w rq.SimpleWorker`, which has no heartbeat during a job | Finished in 34 s |
| `--job-monitoring-interval 170` | Finished in 41 s |

**Test.** `TestListedLibrariesRunWhole` has an expected failure with 70 dependents and a heartbeat of 1 s.
