# Replication and storage at 05be01f4

A model that tested the core ran the unchanged binary as separate processes, on four cores of a shared machine. It found two bugs, and no lost write.

## Finds

| Script | Severity | Observation | Runs |
| --- | --- | --- | --- |
| `moved_slots_are_not_swept` | Wrong answer (P38) | The source of a slot move loses its coordinator and its majority during the last round trip of a batch. The healthy destination serves those 256 slots, but refunds nothing in them. All 16 sampled counters were still 0 at 15 s after the deadline, and were right once the source had returned | 3 of 3; the control passed 2 of 2 |
| `short_pauses_refuse_pipelined_scripts` | Outage (P5, P24, P53) | Two of seven sites pause in turn for up to 250 ms. Pipelined scripts across partitions at healthy sites wait for up to 3 s, and 106 to 252 of about 7,000 fail, nearly all with `-NOQUORUM`. Single-key writes get no error | 3 of 3 under `fixed-quorum`, 1 of 2 under `auto`; the control passed 3 of 3 |

The first is caused by the sweep covering only adopted slots, which only the source's coordinator has adopted. The cause that the second script names comes from reading, and is not confirmed.

## Recorded histories

The existing recorder and its checker were used. The nine sites were ring7 plus two more, with one node each and random scheme switches.

| Cluster | Rounds | Acknowledged writes | Failed checks |
| --- | --- | --- | --- |
| Nine sites, two partitions | 11: kills, pauses, cuts, flapping, wiped and old disks, restart and reboot of all, a crash during a burst | 144,776 | `message-order-across-partitions` (W6); `majority-commits` 3 times, during three epoch changes within a second |
| The same with local reads and a cache of 8 MiB | 13, with four restarts of all, a crash loop, an idle period and a site's replacement | 154,376 | W6; `majority-commits` 89 times, in the round of short pauses, which led to the second find |
| Nine sites, one partition, dense pipelines, a cache of 1 MiB | 11, with degraded links | 62,682 | None |
| Three sites with the race detector, as a search for leads | 3: a slot move, a restart of all, a killed node | 17,735 | W6; `majority-commits` 6 times on saturated processors. No data race |

No check of durability, linearizability, serializability, tokens, expiry or refunds failed.

Two further cases ran on nine sites, four times under `auto` and twice under `witness`. A bare majority acknowledged an `MSET` in each.

- Four of those five disks were wiped. The write survived in 6 of 6.
- Two of them were rolled back, and all sites rebooted. Six sites refused reads in 6 of 6, and seven in 4 of 4, as P165 allows with two old disks. Eight returned the write in 2 of 2.

## Leads

| Lead | Result |
| --- | --- |
| A moved slot goes unswept | Reproduced: the first find |
| Pipelined scripts stall after epoch changes | Reproduced with short pauses: the second find. Single scheme switches, kills and restarts gave no error, and at most 1.3 s |
| Stable timestamp `MaxTimestamp-1` | No effect seen. All three sites were killed 12 times within 0.6 s of a switch between leased epochs, and one started alone. It refused `STALEGET`, all sites then had the last acknowledged write, and `verify` passed. Neither status nor metrics showed that timestamp, so it is unknown whether it occurred |
| Page prefetcher | No crash or difference in 135 s of random collection commands, transactions and scripts across two partitions, with a cache of 1 MiB. About 56,000 replies were no error. 45 s of it had the race detector. The prefetcher's activity was not measured. By reading, it runs programs of pieces that `restrictToPiece` says cannot be executed, and nothing recovers from a panic outside a script |
| Missing page | Not reproduced: one run of L1's script produced no missing page. By reading, `stopOnExecutionError` writes no `DAMAGED` marker, so a lasting defect would restart the node in a loop |
| No vote after a full disk | Not reproduced. One of three disks was filled six times under load. The node exited with 1 each time, and was ready 2.0, 3.3, 5.5, 10.7, 17.2 and 17.0 s after it had space, which matches the doubling delay of P159. No write failed elsewhere, and all 40,000 keys were right. Readiness was measured, not voting |
| `lateExecutions` after a snapshot | By reading, `Install` clears it |

## Not tried

- Nine sites with several nodes a site, slot moves, resizes or wrong clocks.
- A following backup that reads a checkpoint at `MaxTimestamp-1`. By reading, `ReadChanges` would convert that to a time.
- Tokens and garbage pages in the unswept slots, and backups of their partition.
- A site that returns after more than 256 epochs.
- `readSnapshot` off the loop under the race detector with long scans, `CollectProvisional` during a restore, and `vm.max_map_count`.
