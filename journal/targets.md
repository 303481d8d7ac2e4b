# Targets and measured values

Pairs are mean / p99 in floors, on ring7. "Not measured" means that no work on the target has landed, so the value of 482090b presumably holds.

## Wrong answers and lost data

| Target | Measured |
| --- | --- |
| Every reproduction of a loss or wrong answer passes | 113 of all 119 scripts at 90e4b7f6, at a load average of 80. [Three newly failed](reviews/rolling-upgrades.md): two were refused commands and passed a second run, and `refund_tree_stalls_node` could not load its keys, like 04962e75 beside it. `upgrade_breaks_unfinished_restore` expects deleted support. Two give no result, as before |
| `test/promises -long` with seeds 21, 31 and a new one | 21, 31 and, with local reads, 7717 pass at c2fd19e0. Seed 31 had failed once, on seven cores, with replies after 4.05 s; [that is only partly fixed](bugs/stall-is-not-counted-toward-deadline.md) |
| No known loss or wrong answer | [The clock cases are fixed](reviews/clock-lower-end.md). Three cases remain, each with an argument that a second engineer could not break: f+1 rebooted clocks that are all ahead, [a misrouted bare `ONCE` of an unnamed library during a slot move](bugs/misrouted-once-during-slot-move.md), and the duplicate of an `ONCE` that a size limit refused. The missed notification and [a restricted user's partial abort](bugs/partial-abort.md) are fixed. A salvage can split a transaction |
| The independent check after the last fix | [That checker](reviews/independent-check-new-commands.md) found no violation in 191,847 operations over 22 fault rounds at 615ddc35; 2 of 2,496 groups were undecided. It covers neither full load nor faults of most clocks. [Local reads](reviews/local-reads.md), [collections](reviews/collections.md) and [undeclared keys](reviews/scripts-with-undeclared-keys.md) have their own |
| Data, logs, backups and exports of three releases open whole | [They do](reviews/upgrades-imports-and-salvage.md), with up to 46,000 keys |

## Code, tests and manual

| Target | Measured |
| --- | --- |
| `make test` under 5 minutes on 2 cores | About 190 s |
| CI under 20 minutes | 795 s at 84a4cb3b |
| A newcomer adds a command, places a hold and replaces a node from the docs | Not tested on the final docs |
| README under 900 words | 873 |
| Guides under 12,000 words | 8,536 at cbe2d2a, without the page on scripts. All pages together still have about 77,000 |
| Only assembly in `node` | 692 lines, from 6,800 |
| A command is one registration and one function | Yes. Package `command` itself still has 5,500 lines |

## CPU and storage

`holdload`, three runs alternately with 482090b, on an otherwise idle machine of 32 cores. The measured commits have a [priority of execution](design/peak-throughput.md#the-priority-was-removed) that was removed later.

| Target | Measured |
| --- | --- |
| CPU a write in the steady state: 0.4 of 482090b, at 1.08 / 1.35 | **Missed:** [one run](design/sorted-layers.md#in-a-cluster) took 0.228 CPU s per 1,000 writes at 1.098 / 1.36, with none refused. 482090b took 0.365 on another day |
| The same in a short run: 0.55 | **Missed:** [0.85](design/peak-throughput.md) |
| Storage and execution: 8 to 10 µs | **Missed:** [19 to 23, from 31 to 36](design/sorted-layers.md) |
| One partition: 120,000 writes/s at 1.15 / 1.5 | **Missed:** 1.29 to 1.52 / 1.61 to 2.37 for 17 s, with 0.06 to 1.1% refused. 482090b refused 16 to 31% |
| One show: 90,000 at 1.25 / 1.5 | **Missed:** 1.30 to 1.31 / 1.51 to 1.56 for 17 s |
| Data four times the cache: 1.3 times the CPU | **Missed:** 1.45 in storage and execution alone, which went from 77 to 84 µs to 29 to 34 |
| 900 bytes to disk a write, with the log | 686 to 693 without the log, from 863 to 886 |
| 1,000 bytes allocated a write | **Missed:** [3,130 to 3,220](design/replication-allocations.md) before the new store; not measured since |
| A restart with 12 million keys in 5 s | Opening one store takes 4.6 to 5.4 s. **Missed** on separate machines under load: 11 to 22 s |
| A returning replica receives at most twice the changed rows | [131.5 MB for 130](design/transfer-by-difference.md). It still writes a whole copy |
| The full rates on 35 nodes and 32 cores at 1.2 / 1.6 | **Missed:** [125,000 to 142,000 writes/s](reviews/cases-on-an-idle-machine.md) at 2.7 to 3.5 / 6.5 to 8.4 |
| Half the on-sale from pools at 1.15 / 1.5 | **Missed:** 1.41 to 1.59 / 1.75 to 2.34 |
| Memory of a key; 75 minutes; Redis and etcd | Not measured |

## Flow control and failures

| Target | Measured |
| --- | --- |
| Beside a hot show: under 0.1% refused, at 1.15 / 1.5, with 90% of the goodput | **Missed.** On real processes of a saturated machine, 0 to 0.43% at 220 to 263 ms, from 12 to 19% at 328 to 356 ms. Simulated: none, at 1.17 / 1.23, with 94%. Not measured with the new store |
| Only `-OVERLOADED` in an overload | **Missed.** Syncs of 160 to 300 ms and hot carts still give `-UNKNOWN` and `-NOQUORUM` |
| More lines removed than added | **Missed:** flow control grew |
| No regression | A simulated pipeline of `EXPIRE`s takes 1.14 to 1.31 times one of `SET`s. A slow replica's slowest write during a bulk load rose from 1.3 to 1.5 s |
| A site crashes or returns at two shares: none refused, 400 ms, a vote in 15 s | [Five runs](design/return-at-peak.md): none refused elsewhere, and at most 346 ms in a crash. **Missed** for Tokyo's return (693 and 914 ms), and for the vote (12.0 to over 20 s) |
| Two sites return, or one stutters: 400 ms | 228 ms. **Missed** for pauses of 60 ms in each 100: 576 ms |
| 1% packet loss: a mean of 150 ms | **Missed:** [155 to 159](design/packet-loss.md) with injected loss, from 204, for about 45% more bytes |
| 105 nodes: 2.5 cores at 14 writes/s, and 1 when idle | **Missed,** with no work done: 5.2 and 1.7, against 5.8 and 1.8 for 482090b. One run each on a busy machine |
| Timeouts from the measured round | The request timeout is nine rounds, from 2.5 to 3 s |
| Moving slots away from a hot one | Not built |
| 245 nodes at 1.10 | **Missed:** 1.22 to 1.27 |
| 994 nodes | Not measured |

## Local reads

[Runs of 20 s at 2% of the booking load](design/local-reads.md), on shared cores, with a bound of 1 ms.

| Target | Measured |
| --- | --- |
| Cold read: 2 / 10 ms | **Met in one run of three:** 2.2 / 16.0, 1.5 / 11.8 and 1.6 / 8.3 ms |
| The same at one share, three runs | **Missed:** 2.6 to 2.8 / 8.5 to 8.8 ms for shows, and 6.4 to 6.7 / 40 for orders. Writes are up to 1.6% slower |
| A key with 15,000 writes/s: 45 ms | 27.8 ms in one run, before the last tuning |
| Writes at most 4% slower; no more CPU | About 1% slower at equal CPU, in two pairs |
| A fault: reads at most 20 ms slower, a failover 150 ms longer | Simulated: 12.5 and 23 ms. A failover that needs a seal is not measured |

## Lua and collections

All on shared cores, in short runs.

| Target | Measured |
| --- | --- |
| A hold in Lua has a plain write's latency | [132 / 165 ms](reviews/scripts-with-undeclared-keys.md) against 130 / 161 for `SET`. On one show 156 / 183, like `onetrip_exec` |
| At most twice the CPU of `onetrip_exec` | 1.1 to 1.4 times |
| Common libraries run unmodified | Twelve do, with the job queues asynq, BullMQ and rq |
| One member among a million costs at most three times one among a thousand | **Missed** for `ZRANK` (3.3) and `SETBIT` (8). The others take at most 2.7, without the store |
| Deleting or moving a large key stalls nothing | Deleting does not. **Missed** for a move, which [paused for 2.3 s](reviews/collections.md) |
| A waiting room of a million: 15,000 joins and 100,000 rank reads a second | **Missed** for joins: [8,900 to 14,400](design/collection-rows.md), with seven nodes on three cores. Rank reads: 162,000 to 177,000 |
| Best available seats: 15,000 holds/s | Not measured |
| One stream: 30,000 entries a second | [161 / 216 ms, none refused](reviews/streams-and-pubsub.md), in one run of 15 s |
| A subscriber has a change within 10 ms | One subscriber: 1.4 ms, at most 4.9. The last of 1,000: 9.9 ms; of 10,000: 92 ms |
| The booking workload loses at most 3% | **Missed.** The subscriber's node uses 2 to 3.5% more CPU if nothing matches, and 22.5% for every seat change |

## Transactions across slots

| Target | Measured |
| --- | --- |
| A cart over three partitions within 5 ms of one slot | 3.0, 3.2 and 6.9 ms more on 21 busy processes. Simulated at five nodes a site: 1.9 ms |
| 2,000 carts a second on hot counters; aim 10,000 | 2,000 at 112 / 144 ms at three sites. 4,000 exceed the capacity. Simulated: 5,000 at 155 / 174 ms |
| A tenth are carts: others lose at most 0.02 / 0.1, and 15% of the throughput | [0.011 / 0.037](design/backup-cut.md) at only 750 writes/s. **Missed** under load: [55 to 73% of the throughput is lost](reviews/cases-on-an-idle-machine.md). A piece takes 14.7 µs against 3.6 for a whole cart in one partition |
| No cost without carts | Not measured apart |
| A crash with 10,000 in flight: decided in 1 s | 795 ms in the core simulator, none by half. In the node simulator 384 to 803 ms, but only a quarter of the carts took effect |
| Ten minutes beside a partner without a majority, at one share | [Memory stays level](design/transactions-across-partitions.md#measurements), at three sites without tokens. **Missed:** 14,000 writes were refused at the start, and 138,000 after 460 s, for unknown causes |
| An independent checker finds a strictly serializable history, and whole backups | [It does](reviews/transactions.md), in 372,000 operations and 20 restores. Its three long scenarios passed again at b03f71fe, with seed 21 |

## Operations and real machines

| Target | Measured |
| --- | --- |
| Upgrading 35 nodes fails no command, and delays no write beyond 400 ms | None failed. **Missed:** [803 ms](design/cluster-versions.md) on three cores at 300 writes/s. Ten simulated nodes meet it |
| Seven machines carry one share | **Missed:** [24,500 writes/s at 1.68 / 6.7](reviews/mission-load-on-machines.md). [Two possible fixes](design/stolen-time.md) are not in the product |
| Power losses at one, two and all of those sites lose nothing | Nothing was lost, in two runs. After the last, 276,000 commands had no reply within 5 s |
| 35 machines carry the full rates for 15 minutes and twice them for 3, within 0.04 / 0.2 of a light load | **Missed:** 138,700 writes/s at 1.56 / 6.56 in 3 minutes, against 1.12 / 1.41. 236,000 at twice and 207,000 at four times the rates, for 20 s each |
| Power losses at one, two and all of their sites lose nothing | Nothing was lost in 13.5 million writes, without a preload |
| Key patterns, `monitor`, audit log and diagnosis | Built. A hold takes 8.5 µs in the server alone, from 7.7 |
| `backup --follow` stays within 5 s of one share | [0.1 to 0.4 s](design/point-in-time-recovery.md) at three sites, also when its node is killed. Slot moves end the coverage |
| `restore --until` is exact | [27 of 27 restores](reviews/point-in-time-recovery.md) matched an independent record |
