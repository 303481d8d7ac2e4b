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

## Switch time

With one switch time for all sites, a site with a short floor waited for the farthest site's end of stream, and a switch added 44 ms
to a hot write on atlantic7. Each site now applies its timestamp offset to the switch time, so the end of a stream arrives when a
close would.
