# Review of the fixes of deadlines and clocks

A model that had not written them read the fixes of rows L2, L5, L12, W13 and O1, and tested them on real processes for about 25 minutes. The shared machine was overloaded.
It found no lost data and no wrong answer that they cause. All ten scripts of those rows pass.

## Finds

| Find | In 05be01f4 | State |
| --- | --- | --- |
| After a reboot with clocks ahead, [`TOKEN ... EX` lasts only one `token_retention`](../bugs/reboot-with-wrong-clocks-shortens-token-ex.md) | Yes | Open, with an expected-failure test |
| A read on a quiescent partition waits for a far site | No | [Fixed later](../bugs/idle-read-waits-for-far-site.md) |
| Tokens outlive their retention after a rolling restart or a resize | Not in the one resize that I compared | A known cost of the token clock, which the manual lacked. Documented |

**Reads.** Two sites were 10 ms apart, and the third was 450 ms from both. Under `leaderless`, 11 of 24 reads after 12 idle seconds took 45 to 102 ms, and none took over 21 ms on 05be01f4. `fixed-quorum` showed it too.
Under `auto` none took over 19 ms, with the third site 300 or 450 ms away. The manual had promised that such a read is not slower.
With five sites 80 ms apart and a jitter of 500 ms at one, the median read at the others took 126 to 171 ms, against about 83 ms.
A wider margin would remove the wait, but refuse writes earlier. One that follows the round trips needs a field in the epoch's configuration. I built neither.

**Tokens.** With a retention of 30 s, all 100 tokens were still valid at an age of 48 s after a rolling restart at about 20 s. After a resize 22 were, and none on 05be01f4. All had ended at 52 s.

## What held

| Test | Result |
| --- | --- |
| 78 keys with absolute deadlines: strings, long values, hashes, lists, sorted sets, streams, a script, `KEEPTTL`, `GETEX`, `GT`, and `RENAME` within and across partitions. A step of two hours, back in one run and ahead in another, and `accept-time` | Every deadline was exact in `EXPIRETIME` and in exports, and after a power loss. After a move of the replicas it was exact in the second run; in the first, my new nodes lacked the step, so `EXPIRETIME` was refused |
| Restores of backups from during and after those steps, and of a following backup into a cluster with another offset | Every deadline was exact |
| Such a backup into cluster version 1 | Refused, with the remedy. It resumed after `upgrade finalize` |
| Such keys with one of three nodes upgraded, then all, then a rollback | Exact, and `verify` passed |
| Recorded clients on seven sites for 130 s, with four sites upgraded from 05be01f4 and two rolled back, under pauses, cuts and kills. 246,555 attempts, 596 with `-UNKNOWN` | Only `message-order-across-partitions` failed, as it does on 05be01f4 |
| The same for 110 s on the new code, with local reads, wrong clocks at up to two sites and slot moves. 228,996 attempts, 433 with `-UNKNOWN` | No check failed |
| Reads alone on five sites, while one was paused, cut off, slow, lossy, skewed or killed | No error at the other sites |
| Eight reboots of one, two or all sites with clocks up to two hours off, with and without local reads | Reads, writes and carts succeeded at every site after each |

`backup` and `export` of 05be01f4 run against a cluster of version 2 until it has an absolute deadline. `backup` then fails after a minute, with `record has format version 6`, and `export` had not ended after a minute.
The manual already requires the cluster's own release. The new `backup` writes a manifest that 05be01f4 refuses, even at cluster version 1.

## Changed tests

| Test | Verdict |
| --- | --- |
| `TestCopiedTokenIsValidOnlyUntilItsDeadline` | Its assertions are unchanged, for a restore and for a slot move of cluster version 1. For a move of version 2 it had asserted the cause of the bug, and nothing replaced that case. `TestMovedTokenPastItsDeadlineEndsAtTheNextSweep` now does. Marks by the source's bound are still tested |
| `TestSlotMoveAfterRebootWithClocksAheadRepeatsNoToken` | Stricter: it must pass, and has a second target |
| `TestSealCommitsNoOutdatedTimeBoundsWithASecondWrongClock`, `TestLeaseEndsByUnknownReplyIfItsClockStandsStill` | Each had asserted a fault, which is now an expected failure. Their other assertions remain |
| `TestServingReplicaRunsRequestThatItHasReturned` | The same assertions. Its first timeout grew by the margin, and it has one more exchange of messages |
| `TestTimedOutWriteDoesNotFollowLaterLocalRead` | Stricter: it adds a second delay |
| `TestRowOfUnknownVersionIsNotReportedAsDamage`, `TestUnknownFormatVersionIsRefused`, `TestInvalidRowsAreRefused`, `TestClusterVersionBoundsRowFormats` | As strict. Only the version numbers changed |

## Not reached

- Carts and absolute deadlines while only one partition has a pending step, or has accepted it.
- A read after `-UNKNOWN` across a change of epoch, other than by the recorded load.
- Local reads while the protocol clocks return by 50 ms a second, with a second wrong clock.
- A slot move of tokens after a reboot with clocks ahead, on real processes.
- The cause of seven `-UNKNOWN` replies in the two recorded rounds with slot moves.
