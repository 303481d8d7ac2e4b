# One script within all limits stalls its partition

Row C3, scripts `script_within_limits_stops_partition`, `key_patterns_of_script_stall_partition` and `subnormal_scores_block_replicas`. Found by models that tested execution and access control.

**Symptom.** One `EVAL` blocked every replica for 2 s to over a minute, and again in the replay after a restart.

| Cause | Fix | Takes effect |
| --- | --- | --- |
| Each access outside `KEYS` computed the slot of every key of `KEYS` | The slots are computed once for each run | At once |
| `declaresScriptSlot` searched all slots at each access | Once for each execution | At once |
| Each call matched its keys against all patterns of the user | Keys of `KEYS` are not matched again, and others once for each program | At once |
| So did distinct keys, and `redis.acl_check_cmd` on an argument of 1 MiB | The matcher counts its steps, and a program has 32 million | Cluster version 2 |
| `strconv.ParseFloat` takes 25 µs for a subnormal number, an overflow, or many digits near a tie. Scores, bounds, weights and timeouts were free | Only those forms are charged to the work limit. Charging by magnitude, as Lua does, would have refused 5,000 scores of 1e308 | Cluster version 2 |

**Cost.** A transaction may have about 3,700 subnormal scores. `MatchPattern` has one more subtraction for each step.

**The check.** `test/cost` builds a probe with the compiler's coverage counters, and counts the basic blocks of each request, including those of `strconv` and `math/big`.
It reads them through the runtime: the public interface needs atomic counters, with which the check took 10 minutes of processor time instead of 2.
A counter in the product could not have shown work that nobody thought of charging. It cannot see loops in assembly, such as copies, which the bound on allocations covers in part.
Every command runs in a script and in a transaction until a limit ends it, and every Lua function with eleven lists of arguments.
With the fixes reverted, four of its requests were stopped at 500 million blocks, one for each of the three scripts and for `declaresScriptSlot`.

**What it found.** Compilation was free, so a `MULTI` of 24 scripts of 160 KB exceeded the bound. The client's node now refuses a transaction that a replica would have to compile over 200,000 tokens for, which needs no cluster version.
Reading that code showed that `EVALSHA` counted only its digest, while the payload has its source: a `MULTI` of 20 kB built one of 300 MB at its node. The sources now have 16 MiB.
The closest to the bound is a script of `ZUNION`s with subnormal weights, at 488 million. Most of that is its search for a `TOKEN` call at the client's node, in which each call has a work limit of its own.

**Tests.** `TestCompilationOfATransactionIsLimited`, `TestSourcesOfEVALSHACountTowardATransactionsSize`, `TestCostAtTheLimitsIsBounded`, `TestSlowConversionsOfScoresAreCharged`, `TestMatchingOfAScriptsKeysIsCharged`.
