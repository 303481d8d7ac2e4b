# Review of deltas in slot moves, timed scripts and transactions of 8,192 keys

A model tested f2395bac, bff62fcd, 002b61b9, a8cd060b, 2ae7c20a and 2175bfbf on real processes, with three sites on busy cores, and read 53a8af17.
It found one regression: [the timed run ignored guards](../bugs/burst-of-long-scripts-stalls-partition.md#the-timed-run-ignored-guards). That is fixed.

## What held

In the runs with slot moves, clients wrote with tokens, and Redis applied each confirmed write. Every reply and final value was compared with Redis, and `verify` compared the replicas.
The faults were kills of a node, a site, a partition's majority or all nodes, pauses and cut sites.

| Subject | Load | Result |
| --- | --- | --- |
| Deltas | 18 resizes in 8 runs, under changes of strings, bitmaps and each kind of collection. Five runs had faults, four of them with a cache of 8 MiB. One had values of 1 MB | No difference |
| Use of deltas | Two of those runs had a build that logged them | About 1,500 executions of a step with deltas, and no mismatch |
| Data of 05be01f4 | One of those runs, with `upgrade finalize` during the first resize | No difference, also after a backup and restore |
| Long pauses | A further run overwrote values of 900 kB, for pauses of 8.6 and 14.7 s | Only `-OVERLOADED`, 58 times. None of those writes took effect |
| 8,192 keys during moves | 532 transactions, in one slot and across partitions. One run had faults | No difference. Sampled tokens gave their first reply, also after a restore |
| 8,192 keys otherwise | Near the limits on size, with `WATCH`, refunds and keyspace notifications, and with two nodes of a site down | The right reply, or the error of a limit |
| 8,192 hot keys | 18 connections for 15 s | 257 succeeded and 83 got `-OVERLOADED`. Each counter was 257, and no other write was refused |
| Timed runs | 17,811 scripts with expiry, refunds and `PUBLISH`, and hashes beyond the cache, under the race detector | One effect, message and event for each. No race |
| Outdated and missing rows | `TestRunWithoutEffectToleratesOutdatedAndMissingRows`, varied, with 329 more seeds | No panic |
| Pacing | Bursts of 4,000 light connections on a fallback route without a bandwidth limit | No error. They took 0.42 to 0.58 s, and 0.38 to 0.50 s with 05be01f4 |
| Status page | A node down, and 89 writes a second at its site | It showed 91 there, and none at the other sites |

Two early runs compared a restore with the final state, although `backup --follow` had ended at the first move, as documented. Those comparisons were void, and later runs took a new backup.

## Changed tests

- `TestScriptThatBecomesLongStallsNoPartition` keeps its bound, and now submits real scripts. It still assumes 5 ms for each.
- `TestLimits` and `TestCallHasTheLimitsOfATransaction` moved with the limit. New tests keep 1,024 for scripts and for cluster version 1.
- The tests of changing values, changing pages and light connections only lost their expected failure.

## Documents

53a8af17 qualifies three promises with facts from other pages: refunds within a second need the sweep's capacity, a crash loses queued audit records, and cluster versions must be installed in turn.
The loss of audit records is not among the known issues, and the sentence before it still says that the log shows each action after a crash.

## Not tried

Restricted users with 8,192 keys, a fallback route with a bandwidth limit, the fallback after a mismatched delta on real processes, and two binaries running at once.
The authors' tests were not run without their fixes.
