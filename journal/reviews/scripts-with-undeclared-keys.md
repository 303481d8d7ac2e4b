# Review of undeclared script keys and the layout of Lua tables

A model that wrote none of this code read the changes since cbe2d2a, and used them on real processes with the delays of ring7.

## What held

Clients at all sites worked on eight slots. A third of the scripts had a new source, so that their first attempt was not slot-wide.

| Work on undeclared keys | Check |
| --- | --- |
| Transfers by scripts, by `MULTI`, and by `WATCH` with a script | `MGET` and `EVAL_RO` see a constant sum |
| Expiring holds by scripts and by `onetrip_exec` | The stock and the held seats add up, in scripts and in `MGET` |
| Pipelines of `APPEND`, `GET`, `MGET` across slots and scripts | Every reply is in order, and a later read at any site agrees |
| A script with a token that adds to a list, a sorted set and a hash, and stores 40 kB | It takes effect once across retries, earlier values are intact, and `BLMOVE` delivers each entry in order |

Four runs of 50 to 110 s had a cache of 1 MiB, a kill, a pause, a partition, a kill of all nodes and a wiped node. No check failed, and `verify` found equal replicas each time.

| Scheme | Also |
| --- | --- |
| `auto` | Replicas moved |
| `auto` with local reads | Slots moved. The harness ended that resize after 100 s, before it was complete |
| `leader` | Slots moved during all faults |
| `witness` | |

A build whose later arrivals stay out of the slot's queue failed a check and `verify` in a run of 8 s without faults. The program was not kept.

Twenty sequences with `SCRIPT`, `EVALSHA` or `WATCH` around `MULTI` were compared with Redis 8.8. One differs, as documented: `SCRIPT LOAD` acts despite `DISCARD`.
The examples of "Coming from Redis" work. The page omitted local reads, and that `DEL a b` is refused. The tests of `limits` and Flask-Session were skipped, for lack of those packages.

## Finds

| Find | Fix |
| --- | --- |
| [One write made a pipeline of reads time out](../bugs/pipelined-reads-retry-one-at-a-time.md), also in 482090b | They are proposed together |
| Each new script with undeclared keys cost its pipeline a round trip, so 33 of 50 failed after 2.5 s | A third attempt is slot-wide, and all 50 take 400 ms. A slot-wide second attempt would end early votes for 5 s after each unforeseen refund |
| [A table of 4,000 Unix times exceeded the step limit](../bugs/lua-table-length.md) | Collisions cost the entries visited |

A full hash part is rebuilt for each insertion that follows a removal, and each rebuild is charged. So 5,000 such pairs on exactly 1,024 keys still exceed the step limit.
Spare capacity would change the order of traversal from that of Redis, and uncharged rebuilds would leave the time of a script unbounded by its steps. `TestReplacingKeysOfFullLuaTableIsWithinStepLimit` is the expected failure.

## A hold in Lua

A hold was `TOKEN`, `CHECK`, `SET`, `ONEXPIRE` and `DECR`. Each site had one pipelined connection, in an open loop. Seven nodes and the generator shared three cores of a busy machine.
The runs alternated three times, and lasted only 3 s, so they had no compaction or expiry. The machine's stolen time was 0.1 to 2.7 s a run.

| Load | Request | Mean, ms | p99, ms | CPU of a replica for a hold and its reads, µs |
| --- | --- | --- | --- | --- |
| 3,000 a second, 5,000 shows | `SET` | 130, 131, 130 | 160, 164, 161 | 52, 62, 51 |
| | `onetrip_exec` | 132, 132, 131 | 164, 164, 163 | 73, 64, 67 |
| | `EVALSHA` | 133, 132, 132 | 165, 164, 165 | 77, 77, 72 |
| 2,000 a second with 7 `GET`s each, one show | `SET` | 132, 131, 131 | 165, 164, 162 | 83, 74, 77 |
| | `onetrip_exec` | 156, 153, 155 | 181, 177, 183 | 97, 99, 104 |
| | `EVALSHA` | 156, 157, 155 | 183, 197, 182 | 120, 133, 119 |

On one show both kinds of hold contend for the counter, and the `SET`s share no key.

Two gaps remain:

- A burst of 100 or 1,000 scripts on a new connection takes two round trips, since it starts with [64 credits](../design/measured-costs.md).
- Reads next to a script of their connection and slot are proposals. With 20 reads for each hold, one run had 1.4 times the CPU of `onetrip_exec`, and a mean of 172 ms against 160.
  With an undeclared counter, that load was partly shed. A script could instead pass earlier reads until it becomes slot-wide. That was not built:
  a router would then have to refuse each such read that a slot migration or a drain returns (rules 7 and 13).

## Changed tests

| Test | Verdict |
| --- | --- |
| `TestEval`: an undeclared key became a key of another slot | Follows from the feature, and is as strict |
| `guardedState` accepts rows of a declared slot, and any page | Follows from the features. It cannot check the owner of a page |
| The generator `table` | Stricter: it compares the order, `#` and the packed bytes. It no longer assigns nil to string keys |
| The golden results, and the order of a map in `TestTypedRepliesPassThroughScripts` | Follow from the layout. No release has logged a script |
| `sim/history.go` | Stricter: the order of a session covers undeclared keys |
| `unknown_linux_test.go` | Only a signature |
| `eval_cost_test.go`, deleted | Its mechanism was replaced. The tests of credits and measured costs do not bound a script that becomes long, which is a known issue |
| The colliding keys of `step_limit.txt`, changed in this review | 4,000 keys instead of 1,000, for the linear charge. A new case covers reads of a constant name |
