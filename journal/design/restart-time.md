# Restarting with 12 million keys

On [seven machines](../reviews/seven-machines.md#the-run-at-90e4b7f6), a store took 11 to 22 s to open, an outage of 15 s needed a snapshot, and commands had no reply for 5 s after all sites restarted.

The runs below had three sites without delays, on four cores of a busy virtual machine that also ran the generator. Stolen time was not recorded.
**They do not show the targets of 5 s to open and 15 s to vote.**

## Replies during the replay

The timer that marks a blocked loop started only after the replica had executed its log. Until then, commands waited in its inbox for their deadline. It now starts first.

All sites were killed at 12,750 writes/s, and a busy loop extended the replay of two to 12 s. One run each:

| | Before | After |
| --- | --- | --- |
| Slowest write | 3,702 ms | 2,246 ms |
| `-UNKNOWN` | 42,068 | 0 |

No run had a reply later than 4 s, so this may not be the whole cause on the slower machines.
While no site has finished, the routers know no slot's owner, and refuse after about 2 s.

## Opening

Of 7.4 s, the row table's only writer spent 4.3 s in `madvise`, which populates each segment. Up to four goroutines now do that ahead of it, for at most 64 MiB.

A store of 2.9 GiB was opened alone, about 10 s after its files had left the page cache. The first three rows alternated:

| Build | Seconds |
| --- | --- |
| Before | 9.7, 7.0 |
| Parallel population | 6.8, 5.9 |
| Also eight readers instead of three | 6.2, 4.3; later 9.1 |
| **Six readers instead, with half the step** | Later 9.1, 4.6 |

Six were chosen because a step then holds the store's write lock for as many bytes as before. System time varied from 4.5 to 15 s for the same work, which exceeds the differences between the last three rows.
Beside two loaded nodes and the generator, opening took 13 to 18 s, and the replay 0.6 to 5.4 s. The replay was not changed.

## Retention

The booking workload retains about 410 bytes a write, or 11.7 MiB/s at one share. An eighth of the cache is 33 s of that, of which up to 8 s precede the outage.
The limit is now a third of the cached rows if that is more, so by arithmetic about 80 s for a full default cache. That costs each peer up to 640 MiB more heap and log during an outage.

A third of the cache's limit was rejected without a run: a small store's snapshot is faster than that much log.

The longer log helped only once [its order](../bugs/backlog-starves-later-streams.md) was fixed.
