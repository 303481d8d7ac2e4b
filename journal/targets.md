# Targets and measured values

Pairs are mean / p99 in floors, on ring7. "Not measured" means that no work on the target has landed, so the value of 482090b presumably holds.

## Wrong answers and lost data

| Target | Measured |
| --- | --- |
| Every reproduction of a loss or wrong answer passes | The five new scripts pass. All scripts: 115 of 119 at 05ef573. `upgrade_breaks_unfinished_restore` expects the deleted support for first-release restores. `documented_restart_procedures` needs a rollback. Two give no result, as before |
| `test/promises -long` with seeds 21, 31 and a new one | 21 and 4409 pass at 23fddd6, and 31 at ab1755b. Seed 31 had failed once, on seven cores, with replies after 4.05 s; [that is only partly fixed](bugs/stall-is-not-counted-toward-deadline.md) |
| No known loss or wrong answer | **Missed.** A rebooted majority without a right clock can end holds early, and [that is not impossible to prevent](bugs/cluster-time-jumps-after-reboots.md). Misrouted bare commands [can be reordered](reviews/clients-and-onetrip-exec.md) for two minutes after a slot moves |
| The independent check after the last fix | [No confirmed violation](reviews/independent-check-new-commands.md) in 86,313 operations at dcca8df. It covers neither full load nor faults of most clocks |
| Data, logs, backups and exports of three releases open whole | [They do](reviews/upgrades-imports-and-salvage.md), with up to 46,000 keys |

## Code, tests and manual

| Target | Measured |
| --- | --- |
| `make test` under 5 minutes on 2 cores | 4 min 8 s at 23fddd6, with other load on those cores |
| CI under 20 minutes | 15 minutes beside other load, before the Lua commands and collections |
| README under 900 words | About 790 |
| Guides under 12,000 words | 8,536, without the page on scripts. All pages together still have about 60,000 |
| Only assembly in `node` | 692 lines, from 6,800 |
| A command is one registration and one function | Yes. Package `command` itself still has 5,500 lines |

## CPU and storage

One share for 30 s, `holdload --rate 4286`, alternately on an otherwise idle machine of 32 cores. No command was refused.

| Build | CPU s per 1,000 writes | Stolen CPU s | Writes, worst run |
| --- | --- | --- | --- |
| 482090b | 0.252, 0.237, 0.214 | 1.4, 1.0, 0.4 | 1.092 / 1.35 |
| 23fddd6 | 0.234, 0.225, 0.219 | 0.6, 0.3, 0.3 | 1.090 / 1.35 |
| 482090b, an earlier series | 0.247, 0.203, 0.202 | 0.7, 0.3, 0.3 | 1.091 / 1.35 |
| 5aeb3b8, in that series | 0.209, 0.217, 0.227 | 0.3, 1.3, 1.0 | 1.089 / 1.35 |

| Target | Measured |
| --- | --- |
| CPU a write in a short run: 0.55 of 482090b | 0.95 and 1.07 in those series, both within the noise |
| The same in the steady state: 0.4, at 1.08 / 1.35 | Not measured |
| One partition: 120,000 writes/s. One show: 90,000. The full rates on 35 nodes; pools | Not measured |
| Data four times the cache; bytes to disk and allocated; memory of a key; restart; 75 minutes | Not measured |

## Lua and collections

| Target | Measured |
| --- | --- |
| A hold in Lua has a plain write's latency | **Missed** at p99: 385 to 394 ms against 142 to 149. The medians are 133 to 138 and 132 to 136. [Three closed-loop runs of 4 s](design/eval.md) |
| At most twice the CPU of `onetrip_exec` | 38 to 42 µs a replica against 27 to 29, in those runs |
| Common libraries run unmodified | Five for locks and rate limits do. Job queues need undeclared keys and collections |
| One member among a million costs at most three times one among a thousand | **Missed** in time: 1.9 to 5.3 times. At most 2.5 times in rows and bytes. [The structures alone](design/collections.md); no command uses them |
| Best available seats, waiting room, stream, notifications, cost to the booking workload | Not measured |

## Not started

| Targets | Measured |
| --- | --- |
| Flow control: a hot show, overload, failures at peak, packet loss, 105 to 994 nodes | Not measured |
| Local reads | Not measured |
| Transactions across slots | Not measured |
| Rolling upgrades, permissions, point-in-time recovery | Not measured |
| The mission's load on separate machines | Not measured |
