# Review of EVAL

An independent review of `EVAL`, its variants and `SCRIPT`, on seven real processes that shared four cores.

## What held

- **Faults.** 50 writers held 40 seats at random sites with a script that calls `TOKEN` and `ONEXPIRE`, and stores a hash of `TIME`, `PTTL` and `math.random`.
  Two sites were killed, one was paused, two were partitioned, and then all seven were killed and replayed their logs.
  The 3,647 committed scripts had gapless sequence numbers in real-time order, and each repeat got the first reply.
  1,506 scripts aborted after a write, at a limit, a `CHECK` or an undeclared key, and had no effect.
  All 1,057 sums of stock and holds by `EVAL_RO` were 40. None of 648 holds was taken over early, to within a request's latency. `onetrip verify` showed one digest.
- **Calls.** 3,388 calls covered every command name with 11 argument lists, from `EVAL` and `EVAL_RO`, with and without keys. No node stopped, and no write succeeded from `EVAL_RO`.
- **Replies.** Of 57 commands in each of RESP2 and RESP3, one differed from Redis 8.8. Redis refuses `EVAL_RO` for a script whose shebang lacks `no-writes`; here it runs, and cannot write.
- **redis-py** reloaded a flushed script as a plain and a cluster client, and in plain pipelines and transactions. Its cluster pipeline refuses `EVALSHA` itself.

## Find: admission ignored steps

A script counted as one small command, although it may run for milliseconds at every replica. One connection pipelined 1,000 infinite loops.
206 of them got `-UNKNOWN`, and so did a `SET` of another key at another site, after 2.5 s. Polling an absent key in a loop did the same.

| Option | Verdict |
| --- | --- |
| Charge every script the step limit | Not built: a site would admit about nine holds a round trip |
| Charge a high cost until the first run | Not built: it throttles for good a node that lacks the partition, and sources with inline values |
| Charge the steps of the latest run in the process, and before that those of a probe on absent keys | Chosen. A script under 1,024 steps has the same admission cost as before |

With the fix, both pipelines of 1,000 got only their error replies, and every concurrent `SET` succeeded, in at most 0.33 s and 1.72 s (0.20 s and 0.56 s for 600; one run each).
The fault run then held again, with 4,745 commits and 2,032 aborts.
The price is one more cache lookup for each script, which was not timed. Reads are charged too: of 600 pipelined infinite `EVAL_RO`, 115 now got `-OVERLOADED`.

### What remains

The cost is a prediction. The probe stops at the first write or `TOKEN`, and a script can become long after short runs, so one burst can still be admitted whole.
A forwarded operation carries no script cost, so only its connection's limit counts it. A complete fix needs a step budget in the proposal, and a retry with a larger one.

## Permissions

A read-only user could not write through `EVAL`, `EVALSHA`, their read-only forms, `ONCE`, `TOKEN`, `MULTI` or `FCALL_RO`. That user may run `SCRIPT FLUSH`, after which clients reload their scripts.

## Changed tests

- `TestRefusedCommands` rightly lost the refusal of `EVAL`.
- The test that every command has a benchmark scenario now covers scripts, so it is stricter.
- `TestTableMatchesRedis` skipped the script commands as unsupported, and still skips them.
