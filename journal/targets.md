# Targets and measured values

Pairs are mean / p99 in floors, on ring7. "Not measured" means that no work on the target has landed, so the value of 482090b presumably holds.

## Wrong answers and lost data

| Target | Measured |
| --- | --- |
| Every reproduction of a loss or wrong answer passes | The five new scripts pass. All scripts: 115 of 119 at e745d3cc. `upgrade_breaks_unfinished_restore` expects the deleted support for first-release restores. `documented_restart_procedures` needs a rollback. Two give no result, as before |
| `test/promises -long` with seeds 21, 31 and a new one | 21, 31 and, with local reads, 7717 pass at c2fd19e0. Seed 31 had failed once, on seven cores, with replies after 4.05 s; [that is only partly fixed](bugs/stall-is-not-counted-toward-deadline.md) |
| No known loss or wrong answer | [The clock cases are fixed](reviews/clock-lower-end.md). Three cases remain, each with an argument that a second engineer could not break: f+1 rebooted clocks that are all ahead, [a misrouted bare `ONCE` of an unnamed library during a slot move](bugs/misrouted-once-during-slot-move.md), and the duplicate of an `ONCE` that a size limit refused |
| The independent check after the last fix | [That checker](reviews/independent-check-new-commands.md) found no violation in 191,847 operations over 22 fault rounds at 615ddc35; 2 of 2,496 groups were undecided. It covers neither full load nor faults of most clocks. [Local reads](reviews/local-reads.md), [collections](reviews/collections.md) and [undeclared keys](reviews/scripts-with-undeclared-keys.md) have their own |
| Data, logs, backups and exports of three releases open whole | [They do](reviews/upgrades-imports-and-salvage.md), with up to 46,000 keys |

## Code, tests and manual

| Target | Measured |
| --- | --- |
| `make test` under 5 minutes on 2 cores | 4 min 8 s at 23fddd6, with other load on those cores |
| CI under 20 minutes | 16 min 24 s at c2fd19e0, beside other load |
| README under 900 words | 867 |
| Guides under 12,000 words | 8,536 at cbe2d2a, without the page on scripts. All pages together still have about 60,000 |
| Only assembly in `node` | 692 lines, from 6,800 |
| A command is one registration and one function | Yes. Package `command` itself still has 5,500 lines |

## CPU and storage

`holdload`, alternately with 482090b on an otherwise idle machine of 32 cores, in short runs. No command was refused.

| Load | Build | CPU s per 1,000 writes | Stolen CPU s | Writes, worst run |
| --- | --- | --- | --- | --- |
| One share, 30 s | 482090b | 0.224, 0.233, 0.241 | 0.3, 6.1, 35.1 | 1.101 / 1.37 |
| | de20c1ab | 0.211, 0.218, 0.231 | 0.5, 0.7, 14.9 | 1.093 / 1.35 |
| Two shares on one show, 25 s | 482090b | 0.210, 0.199, 0.189 | Included below | 1.284 / 1.57 |
| | 615ddc35 | 0.183, 0.181, 0.181 | Included below | 1.275 / 1.48 |
| Three shares, 25 s | 482090b | 0.176, 0.182, 0.174 | 3.8, 40.3, 3.7 | 1.322 / 3.20 |
| | 615ddc35 | 0.166, 0.169, 0.174 | 1.8, 4.4, 2.9 | 1.210 / 1.85 |

| Target | Measured |
| --- | --- |
| CPU a write in a short run: 0.55 of 482090b | **Missed:** 0.94 |
| The same in the steady state: 0.4, at 1.08 / 1.35 | **Missed.** Not measured on a cluster. Storage and execution alone are unchanged, at 34.4 µs in `BenchmarkSteadyBooking`. [The redesign](design/in-place-rows.md) reaches 28 to 31, is unfinished and not in the product, and the second option for cold rows is not built |
| One partition: 120,000 writes/s at 1.15 / 1.5 | **Missed:** 1.19 to 1.21 / 1.46 to 1.85 at 90,000 |
| One show: 90,000 at 1.25 / 1.5 | **Missed:** 1.275 / 1.48 at 60,000 |
| 1,000 bytes allocated a write | **Missed:** [3,130 to 3,220](design/replication-allocations.md), from 4,010 to 4,150 |
| Background work proportional to the writes | [One run](reviews/storage-and-reuse.md) showed no repeated rewrite. Memory after a catch-up was 1.16 times that of the others, and 1.36 during it |
| The full rates on 35 nodes; pools; data four times the cache; bytes to disk; memory of a key; restart; 75 minutes; catch-up by difference; Redis and etcd | Not measured |

## Flow control

| Target | Measured |
| --- | --- |
| Beside a hot show: under 0.1% refused, at 1.15 / 1.5, with 90% of the goodput | **Missed.** On real processes of a saturated machine, 0 to 0.43% at 220 to 263 ms, from 12 to 19% at 328 to 356 ms; goodput 19,000 to 20,000 a second, from 20,000 to 27,000. Simulated: none, at 1.17 / 1.23, with 94% |
| Only `-OVERLOADED` in an overload | **Missed.** Syncs of 160 to 300 ms still give `-UNKNOWN` and `-NOQUORUM` |
| More lines removed than added | **Missed:** 617 added and 307 removed, before [the review's fixes](reviews/flow-control.md) |
| No regression | **Missed.** A first pipeline of over 64 scripts or `EXPIRE`s takes another round trip, and 40,000 simulated `EXPIRE`s take 2.4 s, from 1.2. A bulk load of one slot after a processor stall was partly refused in 2 of 18 seeds |
| 15,000 unused pooled connections stay open | They do |
| Timeouts from the measured round; moving slots away from a hot one | Not built |
| Failures at peak, packet loss, 105 to 994 nodes | Not measured |

## Local reads

[Runs of 20 s at 2% of the booking load](design/local-reads.md), on shared cores, with a bound of 1 ms.

| Target | Measured |
| --- | --- |
| Cold read: 2 / 10 ms | **Met in one run of three:** 2.2 / 16.0, 1.5 / 11.8 and 1.6 / 8.3 ms |
| A key with 15,000 writes/s: 45 ms | 27.8 ms in one run, before the last tuning |
| Writes at most 4% slower; no more CPU | About 1% slower at equal CPU, in two pairs |
| A fault: reads at most 20 ms slower, a failover 150 ms longer | Simulated: 12.5 and 23 ms. A failover that needs a seal is not measured |

## Lua and collections

All on shared cores, in short runs.

| Target | Measured |
| --- | --- |
| A hold in Lua has a plain write's latency | [132 / 165 ms](reviews/scripts-with-undeclared-keys.md) against 130 / 161 for `SET`. On one show 156 / 183, like `onetrip_exec` |
| At most twice the CPU of `onetrip_exec` | 1.1 to 1.4 times |
| Common libraries run unmodified | Ten do, with asynq as the only job queue. **Missed** for BullMQ, which needs streams, and rq, which also needs pub/sub and transactions across slots |
| One member among a million costs at most three times one among a thousand | **Missed** for `ZRANK` (3.3) and `SETBIT` (8). The others take at most 2.7, without the store |
| Deleting or moving a large key stalls nothing | Deleting does not. **Missed** for a move, which [paused for 2.3 s](reviews/collections.md) |
| A waiting room of a million: 15,000 joins and 100,000 rank reads a second | **Missed** for joins: [8,900 to 14,400](design/collection-rows.md), with seven nodes on three cores. Rank reads: 162,000 to 177,000 |
| Best available seats: 15,000 holds/s | Not measured |

## Not started

| Targets | Measured |
| --- | --- |
| Transactions across slots, streams, notifications | Not measured |
| Rolling upgrades, permissions, point-in-time recovery | Not measured |
| The mission's load on separate machines | Not measured |
