# The wider margin of rule 7 refuses retries on long, lossy links

A model that [reviewed](../reviews/order-after-unknown.md) the fixes of row L2 found this regression. It is open.

Five sites were 450 to 600 ms apart under `leaderless`, with 1% packet loss. Each second had about 20 writes on three new keys that all sites shared, beside carts and other commands.
The table counts the errors of those colliding writes in each run of 70 or 80 s, from 8 s after the loss began. A run had about 1,400 of them, and nearly all errors were `-NOQUORUM`.

| Binary | Errors in each run |
| --- | --- |
| 05be01f4 | 0, 1, 1 |
| Just before 6f8236dc | 2, 1 |
| With the fixes | 15, 8, 13, 11, 8 |
| With the fixes, without loss | 1, 0 |

A run under `auto` had no error. Three runs of `leaderless` with only the colliding writes had none after the onset either.

## Cause

The last attempt of a write now starts about 600 ms earlier on such links: by the [retry lead](idle-read-waits-for-far-site.md) under early votes, and by the [one-way delay from a majority](unknown-write-follows-later-commands.md#a-protocol-clock-that-is-ahead).
So a write needs about 870 ms and its lead. I infer that the refused writes were retries after a collision and a retransmission, but did not trace them.

## What failed

I halved a doubled retry lead until the attempt met its deadline. Two runs then had 23 and 15 errors.

By reasoning, origins could close their retry streams in advance. A read would then need no extra margin for those streams, nor would their writes. I did not build that.

## Test

`TestWriteWithOverOneRoundTripLeftCommitsUnderEarlyVotes` is expected to fail. Its write commits just before 6f8236dc.
