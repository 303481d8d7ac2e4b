# Review of scripts behind pipelined reads, BullMQ's retries and phpredis's prefix

A model that wrote neither tested the commits 969a417a and 7fb135f9 on real processes.

## Finds

| Find | State |
| --- | --- |
| [The test for `OPT_PREFIX` ended at a connection's first failed `EXEC`](../bugs/phpredis-prefix-disables-check.md), so a retry overwrote a sold seat | Fixed |
| [A correct transaction without a prefix is refused](../bugs/check-of-a-suffix-key-is-refused.md), since 7fb135f9 | Open. The documented remedy of a library name made phpredis hang, and is corrected |
| phpredis showed the refusal without its advice | Fixed |

## What held

Pipelines mixed chains of `MGET` with scripts on unlisted keys, alone and in `ONCE`, `MULTI` and `onetrip_exec`, across partitions, and with immediate refunds by `EXPIREAT` and three other commands.
A checker compared each reply with the connection's order, and reported violations when it was given that order reversed. There were three sites of two nodes, with four partitions.

| Run | Result |
| --- | --- |
| 25 s without faults, and twice 150 s with kills, drains, pauses, partitions, jitter and eight resizes: 565,000 operations, of which 30,000 were scripts or refunds, and 161 `-UNKNOWN` | No violation |
| 140 s during an upgrade from 05be01f4, not finalized, with partitions and pauses: 263,000 operations at upgraded nodes | No violation |
| Three BullMQ workers with 2,690 jobs, a fifth of which threw, through nine partitions of their site | No job that returned was failed, and none that threw was completed |

With `runRetryDelay` at 500 ms, no job that returned ran twice. With the default, 30 of 712 did, with errors about a missing lock, which is the documented cost.
With three attempts, 57 of 180 jobs that threw ran a fourth time. BullMQ's script for a retry is not among those that a node marks.

Both changes are in the frontend, and need no cluster version. The scripts of the pipelined reads and of BullMQ pass, and the three new router tests fail on their commit's parent.
969a417a changed no existing test. 4ab4d8aa restored the three files of server tests that 7fb135f9 had given a named client.

## Costs on an idle cluster of seven sites

| Pipeline | Before 969a417a | After |
| --- | --- | --- |
| 20 `MGET`s without a common key, then a script in one of their slots | 0.11 to 0.27 s | 0.23 to 0.40 s |
| 1,000 `MGET`s with a common key, then one such script | 4 errors | None |
| The same with two scripts or two `EXPIREAT`s | 4 to 295 errors | 5 to 296 errors |
