# Review of the fixes for libraries, and of five earlier commits

A model that had not written them read eleven commits, and tested them on real processes for about 20 minutes. It found two regressions and repaired both. Each commit's test failed with its fix taken out.

## What did not hold

| Commit | Result |
| --- | --- |
| e6cfd7f4 | During a rolling upgrade, valkey-glide's bare `ONCE` [was accepted and reordered](../bugs/cart-is-reordered-at-shard-addresses.md), where 05be01f4 refuses it. Repaired in f1840df8 |
| e6cfd7f4 | A node-redis client that runs across the upgrade keeps several masters, and still reorders carts. The manual now says to restart it |
| b071a699 | It [refused a program other than Sidekiq](../bugs/library-scripts-exceed-limits.md#sidekiq) whose members have a field `jid`. Since 8381937f they also need `class` and `args` |

## What held

| Commit | Test |
| --- | --- |
| b071a699 | Sidekiq 6.4.1 lost no job in 21 sets of up to 26,000 jobs or with jobs of up to 1 MB, with up to 25 moves each. 05be01f4 lost jobs in each of four sets that are now refused. Bursts of up to 300 refused removals failed no other write, and delayed one by 1.35 s |
| ffe33def | node-redis kept 50 to 5,000 shard channels in six runs: with RESP2 and RESP3, `pingInterval`, shard addresses, and two changes of master in one outage |
| e4445bd8 | `MEMORY USAGE` agreed alone, in a transaction across partitions and in `onetrip_exec`. redis-py's cluster client and `redis-cli --memkeys` work. `SAMPLES 0` of 200,000 members gets the error of the work limit |
| 86a595dc | The script is undone under `pcall`, with a token, and with its transaction across partitions |
| Those three that change execution | Beside 05be01f4 and before the finalization they behave as that release does. `verify` passed at each stage, and after a kill of two sites |
| 9c50a5f3 | Under load, two unlisted nodes restarted and were removed. One had moved its data directory and rebooted, and the other's was its state directory |
| 48c8984b | `GOMAXPROCS` followed six changes of the affinity under load |
| 978e81a1 | The original script passes. With 20 kB more free space than the check asks for, all nodes converted |
| f02ad373, 15b28c33, 19093638 | Two runs of 150 s on five sites, one beside 05be01f4, had bursts, 115 switches, kills, pauses, cuts, slow links and clock steps. A checker of real-time order found no violation in 27,237 writes and 35,296 reads. 86 writes got `-UNKNOWN`, and 50 of those took effect. Bursts of 50 kB to 3 MB took about as long as in 05be01f4 |

Those runs were not aimed at the narrow window of 15b28c33 or at the backlog of 19093638, so they are weak evidence for these.

## Changed tests

| Test | Verdict |
| --- | --- |
| `TestGlidePipelineKeepsOrder` | Stricter on refusals. But it had been the only check that valkey-glide's bare `ONCE` is refused at a shard address, and that loss hid the regression. `TestShardAddressRefusesOwnCommandsInEveryTopology` now has the check |
| `TestMisroutingLibraryIsShownOneMasterAtShardAddress` | As strict. Another name is the control |
| `memory` in `TestTableMatchesRedis` | Justified, as for `xinfo`: Redis has flags and keys only for the subcommands. The arity is still compared, and the test of key permissions covers the key |
| `TestRemovedNodeFindsUnrelatedDataDirectory` | As strict. It only clears a variable that the runner might set |
| The simulator's `faults.go` | As strict. It draws the same numbers, and limits clock jumps only under `HasDeadlines`, which no test had at 6a67d0c6. So the random check of timeouts sees no clock that is behind, and no wrong majority |
| The simulator's `history.go` | Stricter. It only adds checks |
| `TestFailedWriteOfVoteStopsNode` | As strict. It still requires the injected error from the write |
| `TestPageOfALargeCluster` | As strict. The page gets the same baseline, and no assertion changed |

## Leads

- A trial run omits the simulated reinsertion of Sidekiq's jobs, so admission learns its cost only from executions.
- A program whose members have all three of Sidekiq's fields is still refused, even if it adds none again.
- No change of a cgroup's quota was run, nor the systemd unit itself.
