# When to seal

## Problem

A seal decides everything, but its freeze stalls all writes for about two round trips. A crashed origin usually needs
none (`core-design.md`), and a crashed acceptor of a one-alternative scheme always does. The targets for the slowest write
at a survivor are 600 ms with one site down and 900 ms with two.

## Options

| Policy beside a failure | Simulator, ring7, worst over all crashed sites: one, two | Real processes, one run for each site and adjacent pair of ring7 and atlantic7 |
| --- | --- | --- |
| Seal once the stable position has stood still for 133 ms | 358, 849 ms | 269 to 563, 335 to 758 ms |
| The same only if a known proposal is blocked or a survivor has no alternative left; else after 400 ms (chosen) | 358, 593 ms | 266 to 547, 307 to 609 ms, in three runs each |

The real results of the first policy had two modes, about 300 ms and about twice that. I attribute the second to a seal that
started while the dead origin was about to be excluded anyway; I did not trace it. The slow mode of a single crash remains under
the second policy, so that is not its only cause.

I reverted the second policy once (6bf22af). Three fault scenarios no longer reached a census, and I compared its 593 ms with a
633 ms that was measured several commits earlier, so the gain looked small. Measuring both at one commit showed otherwise. The
scenarios now shorten the stall timeout to the old 133 ms, and their assertions are unchanged.

## Resuming after a restart of every site

Restarted replicas wait a second for a majority that cannot have rolled-back disks. Rival coordinators timed the first ballot out
during that second, and the independent check measured 3.3 to 3.7 s until four restarted sites committed. Now the second counts from
the start of the process, and ballot timeouts from its end. Two sets of four sites took 1.31 to 1.34 s and 1.52 to 1.53 s in three
runs each, against 1.61 to 1.67 s for the first set before. With jitter and loss on top, the independent check still measures
up to 3.8 s.

## A bare majority on lossy links

In finding 16 of `independent-check.md`, four sites with 2% loss took a census in every epoch. The simulator reproduced it once its links
could delay a message by a round trip, as TCP does. Logging the reason for each seal there showed two causes:

1. A retransmission exceeds the silence timeout of 200 ms, so a voter reports too few connections and counts as failed. The 133 ms timeout
   then sealed an epoch that would have resumed by itself, although no successor could be chosen without that voter: 145 of 180 seals.
   The short timeout now needs a viable successor.
2. On such links a seal takes about as long as the request timeout. Requests that had waited for it timed out in the next epoch, which
   sealed that one too: the other 35. A timeout now counts only if the epoch is as old as the request timeout. After a clock error, the
   seal can thus come one request timeout later.

Failed writes of 6,400 in the simulator, over eight seeds of 10 s with `fast-quorum`, 2% loss at two sites and 1.5 times the delays at others:

| Policy | The sites of finding 16 | Tokyo, Mumbai, Canada and Ireland, with 68 ms of jitter |
| --- | --- | --- |
| Before | 1,666 | 2,839 |
| Fix 1 | 0 | 909 |
| Fix 1, and the backoff also counts seals without a viable successor | 0 | 582 |
| Fix 1, and 800 ms without a viable successor | 0 | 0 |
| Fixes 1 and 2 (chosen) | Not run | 50 |

The missing backoff was the first suspect, and is not the cause. A silence timeout of 800 ms also ended the seals, but would delay the recovery from every crash.
The 800 ms without a viable successor hid cause 2 in these runs, but not in `TestBareMajorityCommitsOnLossyLinks`, where one seal at the onset of the loss
started an endless series. With both fixes it would save the last 50 writes; I left it out as a third rule with no test that needs it. That test fails without
either fix. In its second case the seal at the onset remains and fails 15 writes, so the case allows failures in the first 3 s.

Real processes on one machine, with the sites of finding 16 and 64 closed-loop writers for 12 s, in three alternating runs beside other tests:

| | Writes | Failed | Median, s | Censuses, with those for the three kills |
| --- | --- | --- | --- | --- |
| Before | 523, 516, 538 | 144, 112, 73 | 1.26, 1.49, 1.49 | 9, 10, 9 |
| After | 1,609, 1,635, 1,511 | 0, 0, 0 | 0.41, 0.43, 0.48 | 2, 3, 1 |

`BenchmarkCrashLatency` is unchanged for one and two crashes with `auto`, `leader`, `fast-quorum` and `fixed-quorum`. The first epoch change after a restart is
still slow on such links, since the majority is lost and regained during its ballots: about 3 s in the simulator at 5% loss, against 1.3 s without loss.

## Switch time

With one switch time for all sites, a site with a short floor waited for the farthest site's end of stream, and a switch added 44 ms
to a hot write on atlantic7. Each site now applies its timestamp offset to the switch time, so the end of a stream arrives when a
close would.

## A blocked proposal is no reason to seal

With two crashes on ring7, 1 of 14 seeds of the node simulator had a write of 609 ms. The first detection found the stable position below the frontier, and sealed.
But that proposal only waited for votes that were under way. The short timeout now needs a proposal on which every survivor has voted, and which those votes can neither commit nor exclude.
The slowest write of 35 seeds then took 323 to 364 ms, with no seal, and the test's limit fell from 900 to 400 ms.

Two sites that are cut off, instead of killed, can leave a true split vote. That took 555 ms, so its test has a limit of 600 ms.
