# Clients, connectors and the forms of commands

A model that tested the clients at 05be01f4 ran unchanged binaries under `onetrip local`, on four cores of a busy machine. It found no loss of an acknowledged write in the store.

## Finds

Each script's docstring has the promise, the cause and a proposed fix. Each control passed. The scripts import `pipeline_support.py` of the earlier finds.

| Script | Severity | Result | Runs |
| --- | --- | --- | --- |
| `pipelined_exec_ignores_failed_watch` | Wrong answer | An `EXEC` on another slot runs behind a failed `WATCH` of the same pipeline. With 600 `GET`s between them it always did. With none, ioredis showed it in 1 of 6 attempts | 10 of 10 transactions |
| `mixed_pipeline_gets_noquorum` | Outage, without a fault | Of 4,000 pipelined calls on one counter, alternately within and across partitions, 1,002 to 2,010 get `-NOQUORUM`, and in three runs one got `-UNKNOWN`. If all are across partitions, all succeed in under 0.8 s | 4 of 4 |
| `worker_exits_after_outage` | Outage | A busy rq or Celery worker exits when its site is cut off for 5 s. Each Celery run left one task neither finished nor queued. Celery is not a listed library | rq 3 of 3, Celery 2 of 2 |
| `script_intersection_exceeds_read_limit` | Outage | A script's `SINTER` of two new 2,000-member sets in two partitions always exceeds the 32 dependent reads, if the sets are not in `KEYS` | 2 of 2 |
| `script_reply_becomes_refusal` | Wrong answer, minor | A script that writes and returns one exact error text gets the node's own `-OVERLOADED` | 2 of 2 |

## Other observations

- L11 probably covers the `STORE` commands too. After `SDIFFSTORE` overwrote a bound counter, `RENAME` onto that name succeeded. Two other `RENAME`s differed from the model in the same way, and were not traced; none did once the model unbound the destination of a `STORE`.
- W2 also goes the other way: one pipelined `MGET` showed a counter higher by exactly a pending refund, probably that of a later `EXPIRE key 0` of its pipeline.
- One pipeline of 4,000 `MSET`s or `LMOVE`s of the same two keys in two partitions got about 3,275 `-OVERLOADED`, at about 1,200 successes a second. docs/overload.md allows the refusals, but says "a few thousand a second". The machine's load average was 38.
- A pipeline of 20 scripts that release holds with `EXPIRE key 0` took three round trips, although their keys were in `KEYS`. `onetrip_exec` took one.

## What held

| Test | Amount | Result |
| --- | --- | --- |
| Random commands on strings, collections, streams and refunds, compared with Redis 8.8 and a model of refunds and checks. Forms: alone, blocking, `ONCE`, `MULTI`, `onetrip_exec`, `EVAL` with listed and unlisted keys, `EVAL_RO`, a script in `MULTI`. Pipelines of up to 20 on four partitions; token repeats at other nodes | 304,000 requests; 148,000 of them during kills, stops, pauses, partitions, cuts, resizes and scheme switches | No difference but those above, and four from the checker's own reuse of tokens. `verify` passed twice |
| In those runs: `WATCH` from another connection, and `PUBLISH` in transactions | 3,652 watches, 10,541 messages | Each message arrived once. Two watch alarms compared Redis's `DUMP` bytes, whose order varies; one was confirmed as that, and the other was not traced |
| 20 to 24 clients increment six pairs of counters in eight forms, refunds included, and read them in eight forms, with racing duplicates and `RESOLVE`. Local reads were on | 136,000 requests and 34,000 tokens; 100,000 requests under the same faults | No torn or stale read, reordering, or token with two outcomes. 19 replies took over 4.2 s under faults, which included pauses of the client's node; they were not examined |
| Scripts across partitions with `SPOP`, `math.random`, `TIME` and `XADD *` | 375 commits | Both partitions stored the same values |
| Tokens with watches on other slots, in scripts, and with `RESOLVE` after ten commands under `ONCE` | About 30 sequences | As documented |
| Sidekiq 6.4.1: 540 jobs, scheduling, and the queue, statistics and dead-set APIs; then 70 jobs during a 5 s partition of the worker's site | One run each | No job lost or repeated, and the worker survived |
| Celery 5.6.3 without faults: results, chains, groups, chords, countdowns, `ping`, `inspect` | One run | All worked |

## The leads of BUGS.md

| Lead | Result |
| --- | --- |
| A pipelined `EXEC` runs unguarded | Reproduced |
| `MGET`s overtake an earlier one | Not reproduced in the two runs under faults, which had resizes with cuts |
| A script imitates a reply | Reproduced for `finishOperation`. An imitated `-UNKNOWN` did not block the connection's keys; it was not combined with a real one |
| Pipelined scripts stall after epoch changes | Not reproduced on ring7 at 50 to 400 a second, across scheme switches, kills and restarts. The slowest reply took 0.71 s |

## Not tried

- Redisson, which could not be installed, and Sidekiq 7 or later.
- Go and PHP clients, cluster clients, TLS, RESP3, and keyspace notifications.
- asynq and BullMQ workers during an outage, and Celery's `broker_channel_error_retry`.
- A `WATCH` that overload refuses on a healthy cluster, which should give the same unguarded `EXEC`.
- By reading, the script cache evicts in insertion order, and `SCRIPT LOAD` does not refresh an entry. So a loaded script may get `-NOSCRIPT` inside a `MULTI` whose other commands run.
