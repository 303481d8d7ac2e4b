# Review of logged inputs, proofs across releases, relayed cuts and three fixes of transfers

A model that wrote none of them tested the commits be84dc3a, 63e6824e, 9cc658d5, 5882da8d, 3046dc7a and 662988d9 on real processes, mostly at three sites. It also checked 52fedc2a and 64764962.

## Finds

| Find | State |
| --- | --- |
| [A salvage split transactions without a notice if `--fill-from` was a backup of an earlier cluster](../bugs/salvage-loses-and-splits-transactions.md#a-backup-of-an-earlier-cluster) | Fixed |
| At round trips of 600 ms, a cut link or a partitioned site lengthened an export from 6 s to 12 s. The manual said "about 2 s" | The manual is corrected |

## What held

| Run | Result |
| --- | --- |
| 12,070 requests, mostly transfers with tokens across two partitions, under kills, full restarts, a partner without a majority, pauses, partitions, wrong clocks and replaced nodes | The balances matched the replies, and the digests agreed |
| 13,484 such requests under such faults during an upgrade from 05be01f4, a rollback of every node, a second upgrade and the finalization | The same |
| 6 salvages after a crash 0.1 s after the last reply: idle, with inputs of 900 KB, with local reads, with one site, and after repeated restarts | The intact partition had every write |
| 12 salvages of three partitions after a crash under load, 9 of them after an earlier fault | One acknowledged write was missing, from the moment of the crash, which is the known limit. A build without rule X25 lacked 198 and 258, from up to 4.7 s earlier |
| Scripts that read 3.6 MB of another partition, 14 to 25 times a second, also with a site down | The log stayed below 130 MiB, against 6 MiB without rule X25. The node's memory rose by up to about 100 MiB. A restart took under 2 s |
| 12 returns to an earlier data directory, with each sequence of both releases, an absent first directory, and a deleted second one | The write was lost only in the two in which 05be01f4 ran both on the other directory and after the return, which is the known limit |
| Six nodes with one runtime directory, restarted after each of four reconfigurations | No start counted as a reboot |
| 48 exports under load with cut links, pauses, partitions and loss, and 12 at 600 ms with a second fault | All succeeded. The 48 had a prefix of each client's writes, but so did 6 of a build without relays, so only the simulation shows that order |
| An import of 840 counters of 20 forms with due holds, bound and unbound, also at the limits of 64 bits | It exited 0 |
| A backup that followed across a finalization, restored into 05be01f4 | It was refused before any write, and accepted with an earlier `--until`. After `init --for-restore`, a rolling upgrade, the finalization and the repeated restore succeeded |

Log records get version 6, and cuts use relays, only from cluster version 2 on. The tests of the six commits and of 52fedc2a fail without their fixes. The scripts of the earlier directory, the resize, the fraction, the refused restore and the script's time pass.

## Changed tests

| Test | Verdict |
| --- | --- |
| `TestClusterVersionBoundsRowFormats` | As strict. It still refuses the first unknown version, and `TestScopedTokenNeedsClusterVersion2` has the earlier bound |
| `TestSalvageHasLastAcknowledgedWriteOfIntactPartition`, `TestBackupCutHasAPrefixOfWritesAtAnUnreachableSite`, `TestProcessorCountFollowsResize`, `TestPageIsNotGreenAfterThreeMissedRefreshes` | Stricter, since they no longer expect a failure |
| `TestSalvageTimePrecedesSuspendedWrites`, `TestSalvageHasTransactionsThatResolveAfterTheLastCheckpoint` | As strict. Both also run under cluster version 1, where a replay still suspends their pieces |
| `TestSalvageReportsSourcesThatAreLaterThanASurvivor`, `TestNodeIsNotReadyDuringARestore`, `TestHooksCountClassesAndKeys` | As strict |
| `TestOverviewIsTrueDuringFaults` | Two expected failures are now assertions. A third became a test of the page |
| `TestBackupsUnderMixedLoadKeepTheirPromises` | Weaker since 53266ed3. A write that is dated 50 ms to 1 s early is now a known issue in every seed, so a new cause of that would pass |

## Not tested

Seven sites, power loss with logged inputs, the check of free space before a conversion, a change of the CPU quota, and the status page.
Version 6 of the log record has no fixture yet. By reading, a clone of a cluster that starts in its original's runtime directory voids the membership votes of every node there, as a reboot would.
