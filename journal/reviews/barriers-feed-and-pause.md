# Review of the barriers, the change feed and the pause of writes

The review covers 79eb0ba4 to c912f73c, on a build of 00062aa1. It began with the code behind each promise, and then followed the docs on real processes.

## Findings

| Finding | State |
| --- | --- |
| A write of `changes >> FILE` that ends within a line left that part in the file. The next run appended to it, so one line was invalid, and a reader that skips it could miss a change. `ulimit -f 8` repeats it | Fixed on Linux: the next run removes the incomplete line. Test: `TestChangeFeedRemovesAnIncompleteLastLineOfItsFile`, with a mutation |
| 06045ccd promised that a following backup delays no client. It now does, and the changelog did not say so | The changelog and the reference have it. The spread of a stall is a known issue |
| The reference said that an unavailable partition delays nothing. A barrier that is in flight at the failure delays replies by 100 ms | Corrected |
| `status` and `/readyz` do not show a pause, also not one that has reached only some partitions | Documented. `report.describeRestore` shows where a condition would go |
| Against nodes of 06045ccd, `writes pause` fails with `404 page not found`, and `changes` reports that and keeps retrying | Open. The docs require the binary of the cluster's release |

## Real processes

Three sites had two nodes each. Fifteen clients sent holds with tokens and refunds, carts, sold-out holds, scripts, and writes to large hashes, lists, sets and sorted sets.
A separate program replayed the feed by docs/change-feed.md. During each pause, the script checked that:

- the replay equals an export, and a second export differs only by expiry and refunds;
- every acknowledged marker key exists, no refused one does, and no marked write that was sent during the pause succeeded;
- each stock is back at its initial value.

| Steps before or during a pause | Result |
| --- | --- |
| `slots pin` of two tags, and a node's kill during `writes pause` | Passed |
| A resize from 2 to 3 nodes a site, with the pause and a kill of the consumer during the moves | Passed |
| A site's kill, `slots unpin`, and a resize to 1 node a site without a consumer | Passed |
| A power loss of all nodes during the pause | Passed |
| `restore --until` to two of those pauses, from one backup that followed all resizes | Equal to the exports |
| Data of 06045ccd at cluster version 2: the feed and a following backup through `upgrade finalize` | Passed. `writes pause` is refused with its cause |
| A wrong prefix, an empty or foreign cursor file, a missing directory, a full output | Each error names its cause |
| Three kills of the consumer within its snapshot, with deletions between them | Passed |
| Four kills of `writes pause`, each followed by `writes resume` | Writes were accepted |
| A wiped node while the consumer and the backup were stopped by SIGSTOP, and a pause while a site was cut off | Passed |
| `writes pause` while a partition had no majority | Exits 1, and names the partition |
| A replacement of all nodes of one partition during a pause, without a consumer | Passed |

Streams, TLS and logins were not tried on real processes.

## Delays of a following backup

The node simulator ran ring7 with two partitions. Four writers and two readers at one site used only partition 0, for 10 s without the backup and then with it.
[The reference](../../docs/backup-reference.md#barriers) has the table. Reads were delayed like writes. With one partition nothing changed.
A slow site, or one distant node that stalls, gave a slowest write of 182 and 155 ms.

The cause is by design: a node withholds the replies of all its partitions until the slowest partition has passed the barrier. Each late barrier doubles the bound, up to 1 s, for at most a fifth of the time.
By the code, a slow or dead follower prolongs nothing, since each node ends its own hold. That case was not timed.

A fixed bound of 100 ms would limit the delay, but would log no barrier while clocks differ by more. The delay for clocks alone could go if each partition got its own timestamp unless a transaction ties it to another.

## Changed tests

| Change | Judgement |
| --- | --- |
| The tests of `restore_time_test.go` moved to cluster version 2 | Version 3 lost the wrong wall clocks and both asymmetric links of the followed node. `TestRestoreToATimeIsAPrefixAlthoughAWallClockIsWrong` and `TestRestoreToATimeIsAPrefixAlthoughDelaysAreAsymmetric` restore them |
| `follow_test.go` no longer expects a resize to end a backup | That still happens at version 2, and had no test. `TestResizeEndsAFollowingBackupOfClusterVersion2` has the original checks, and restores the result |
| `follow_test.go` restores to a barrier's time | As strict for the new promise. The simulations restore to times between barriers |
| `TestBackupsUnderMixedLoadKeepTheirPromises` | Stricter in the prefix and in the resize. Its lower bound now comes from the barrier that the product selects, so it would accept one that is too old. No fixed bound holds under its faults. `restore_barrier_test.go` has such bounds |
| Four expected failures became plain checks, and `FindPositions` became `FindState` | Stricter, or equal |

## Repetitions

The three tests on real processes in `internal/backup` that those commits added or changed passed 22 times each, with up to nine clusters on four busy cores.
The changed tests of `network/security`, `frontend/server` and `storage/changestore`, and the new one of `partition`, passed 10 times each. The new simulations passed with the seeds 1 to 5.
