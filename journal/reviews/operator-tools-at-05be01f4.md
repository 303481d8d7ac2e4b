# Test of the operator's tools at 05be01f4

A model tested backup, restore, point-in-time recovery, export, import and `reconfigure` on the unchanged binary, as separate processes on four cores.
The clusters had three or five sites, mostly 20 ms apart, and one to three partitions.

## Finds

Each script's docstring has the promise, the cause and a proposed fix. Each control passed its one run.

| Script | Severity | Result | Runs |
| --- | --- | --- | --- |
| `wrong_clock_makes_restore_lose_later_writes` | Lost data | A follower reads for 4 s from a node that rebooted 2 h ahead with two links cut. Restores then exit 0 without any later write, even those made after every repair | 4 of 4 |
| `restore_settles_hold_before_its_counter` | Lost data | A restore drops 3 to 20 of 40 refunds, if the holds' deadlines are provisional and their counters have refunds too | 4 of 4 |
| `bitmap_writes_end_following_backup` | Outage of the backup | One pipeline of 1,000 `SETBIT`s on 1 MB makes the follower exit 1. A node's peak memory rises by about 300 MiB. With a heap of 146 MiB, 200 on 125 kB suffice | 4 of 4 |
| `follower_hangs_after_authority_replacement` | Outage of the backup | After the documented replacement of the CA, the follower saves nothing and does not exit. It is a further trigger of a missing timeout in O8 | 2 of 2 |

## Leads

| Lead | Result |
| --- | --- |
| A followed node with a wrong clock raises later write times | Confirmed, above, also with three sites. A backup that starts at such a node covers only times 2 h ahead. Clock steps of 2 h without a reboot did no harm, nor did a reboot with all links up. One run with a clock 5 s behind passed |
| `CollectProvisional` ignores a restore's pause rows | Confirmed, above. The loss was observed; its cause is by reading |
| An export lacks a key | Not reproduced in 550 exports under site faults, 339 of them in runs with resizes and replacements. Each had every earlier acknowledged key once, and no half transaction |

## Where nothing broke

| Test | Result |
| --- | --- |
| `restore --until` against recorded requests and replies, with a margin of 2 ms: clock steps, killed and paused sites, a partner partition without a majority, local reads, and the last covered time of a growth or shrink | 41 restores had no missing write, no later write and no half transaction |
| Power loss of the backup's disk at a random write or sync, on a file system that discards or tears unsynced data | 20 runs. Every backup that had printed `following` passed `check-backup`, and covered its last printed time. Three were restored and matched. Those without a manifest were refused |
| `ENOSPC` at such points, followed by a power loss | 20 runs, all with exit 1, and the same results. Three were restored and matched |
| `ENOSPC` in `$TMPDIR` during `restore --until` | 12 runs exited 1 and left the target empty |
| `restore --until` with kills of the command and `power-off` of all target sites, which discards no file data | Both targets ended with the expected 21,514 keys |
| Random commands on long strings, collections, streams and holds, with renames and transactions across partitions, under a follower | In four runs of 30 s, three with faults, the restored export equalled the source's |
| Three generations of follow and restore, with an import during each backup, and two restores started during a resize | All exports were equal |
| 88 keys with extreme values, deadlines, scores, refunds and stream states | Equal after a restore, and after export and import |
| `reconfigure` with TLS and a login: 15 resizes and replacements under kills, pauses, reboots and isolation of one site at a time | All finished. None of 105,512 acknowledged transactions was lost, every counter reply was possible, and `verify` passed |
| With TLS: replacing a running and a dead node, restarting a removed node with the new file, and moving one node and then all to other hosts | All succeeded |

Two failures were explicit, and are not counted as finds:

- The follower exited 1 when one partition's nodes restarted in turn while its partner had no majority. Its coverage ended where that outage began.
- A replacement of two of three nodes exited 1 when the only remaining member was killed at its start.

## Not tried

- Whether a node that reboots with a wrong clock can misdate a batch without a cut link, before its first closed interval.
- A stable timestamp of `MaxTimestamp-1` under a follower. By reading, it would date a lagging replica's batch at the present. One run with local reads and restarts passed.
- A long outage of a partner partition under load. By reading, the healthy partition's changes cannot be sent, and overflow its history.
- An export that outlasts a sliding deadline. By reading, it omits a key that never expired in the cluster.
- Loss of unsynced file data on the target of a restore, a new node with another CA's certificate, seven sites, large stores, salvage, and imports from Redis.
