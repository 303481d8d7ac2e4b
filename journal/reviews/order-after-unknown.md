# Review of the order after `-UNKNOWN`

A model that had not written them read the fixes from 6f8236dc to 714baffa, and tested them on real processes for about 35 minutes. The shared machine was overloaded.
It found no reordering, lost write or crash. It found one regression: [more refusals of colliding writes](../bugs/wider-margin-refuses-retries.md) under `leaderless` on long, lossy links.

## Method

Each write appended to fresh keys, by a command, a script or a cart. After each `-UNKNOWN`, three nodes at once got a `GET`, `MGET`, `EVAL_RO`, read-only transaction, write or cart on its key. Later runs sent some `KEYS` instead.
The final values had to agree with every reply, and to have the first write first or not at all. Without the fixes, that check failed in 3 of 8 aimed trials of two staggered partitions.
It missed the bug in 15 such rounds on reused clusters and in 60 s of random faults, so the windows are narrow and the sweep is weak evidence.

## What held

| Test | Result |
| --- | --- |
| `unknown-write-overwrites-after-partition` | No reordering in 8 trials with writes and 7 with reads. Four and six of them reached the check |
| 54 clusters of three or five sites, each with three rounds of staggered partitions, cuts, pauses, kills or switches, under `auto` and five presets, some with local reads or two nodes a site. Two runs of 110 s of random faults, one on seven sites and one with a wrong clock | No violation among 6,042 writes with `-UNKNOWN`, of which 2,595 took effect, and 17,664 later commands |
| One and two of three sites upgraded from 05be01f4, under failovers, switches and a resize | No violation, and no error at a healthy site |
| Six failovers at round trips of 500 to 600 ms, under `auto` and `leaderless` | No error at a healthy site, as before. In one more run of `leaderless`, healthy sites had 20 errors during a failover, against 5 |
| 280 s of slot moves at those round trips, with three switches | No error in 17,271 commands |
| Local reads and forwarded requests, with steps of all wall clocks and of one site's, and a restart of all nodes 30 s back | No refusal, and latencies as before |
| Carts under a leader with jitter, loss or short pauses | One refusal, as before. During the pauses the slowest write of a second was often about 1 s instead of 0.55 s |
| The 14 new mutations | All are caught |

## Changed tests

| Test | Verdict |
| --- | --- |
| `TestRule7UnknownWritePrecedesLaterWriteIfItsClockIsAhead` | Stricter on the order. It need not require `-UNKNOWN`, and its mutation is caught |
| `TestLeaseEndsByUnknownReplyIfItsClockStandsStill` | Its assertion stays. Its expected failure became a narrower assertion, from the clock's step on. That the earlier time is harmless rests on reasoning |
| `TestWriteThatIsReadAfterFreezeAndClockStepIsAbandoned` | Stricter after 51b030ee |
| `TestMixedLoadUnderRandomFaults`, `TestUnknownWritePrecedesLaterCommandsAfterPauses`, `TestServiceResumesAfterPausesOfAWholePartition` | Stricter |
| `TestChecksReportEachAnomaly` | As strict, with the check that remains |

No message, file or execution changes, so nothing needs cluster version 2.

## Leads

Both were by reasoning only. Scripted tests have since reproduced [the first](../bugs/suspended-piece-refuses-writes-after-late-clocks.md) and [the second](../bugs/read-misses-predecessor-of-unknown-write.md), which is fixed.

- A suspended piece of an earlier epoch sets `minDeadline`. If all nodes restart with clocks far behind while its partner is down, its partition may refuse writes on every key.
- `computeLastCommandTime` ignores a pending write of an ended stream whose timestamp is after the deadline. A later read could miss that write on its second key, although it precedes the one that timed out.

I did not test frozen clocks, fallback routes by themselves, or nine sites.
