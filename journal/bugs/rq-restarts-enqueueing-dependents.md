# rq fails a successful job that has about 75 dependents or more

Script `rq_never_finishes_job_with_dependents`. Found by a model that tested the clients. Open.

**Symptom.** On ring7 a job with 100 dependents stays `started` for five minutes and then becomes `failed`. No dependent is enqueued.

**Cause.** rq 2.4.1 watches the finished job's hash, and then sends `SMEMBERS` and `HGET` for each dependent, one after the other. Meanwhile the worker's heartbeat writes that hash every 30 s.
Once the reads take longer than that, each `EXEC` is null, and rq starts over until its timeout. A trace with `MONITOR` on Redis 8.8 showed those commands.

**Why the server cannot fix it.** The null is the right reply, since the watched key has changed. A linearizable read needs a round trip unless clocks are bounded,
and rq sends each read only after the previous reply. The repeated `WATCH` of each dependent is already answered by the client's node.

| With 100 dependents on ring7 | Result |
| --- | --- |
| Local reads | Finished in 8 s |
| `rq worker -w rq.SimpleWorker`, which has no heartbeat during a job | Finished in 34 s |
| `--job-monitoring-interval 170` | Finished in 41 s |

**Test.** `TestListedLibrariesRunWhole` has an expected failure with 70 dependents and a heartbeat of 1 s.
