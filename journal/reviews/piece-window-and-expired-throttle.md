# Review of two fixes for late refusals

A model that wrote neither compared e3e7b881 and 66a42221 with their parents, on real processes. A cluster and its open-loop generator shared two or four cores of a machine with a load average of 35 to 80.
So the rates are those of starved processors, and single runs vary widely.

## e3e7b881 gave more unknown outcomes

Seven sites of `ring7` had two nodes each, four cores in all, `leaderless` and no fault. Each burst lasted 1.5 s, and its carts incremented one pair of keys in two partitions. Each cell is six bursts, from two clusters.

| Carts a second | Parent | e3e7b881 |
| --- | --- | --- |
| 3,000 | No `-UNKNOWN`; slowest replies of 1.5 to 1.9 s | No `-UNKNOWN`; 2.6 to 3.0 s |
| 5,000 | No `-UNKNOWN` | 2,063 in five bursts |
| 8,000 | 707 in four bursts | 3,853 in four bursts |

Four further bursts of 5,000 a second gave 142 in one burst at 66a42221, and none at that parent.
By reading, each site's window stays at 512 for a one-way delay longer, so the sites admit more pieces than execute within the timeout. That was not traced. The review recommends a revert.

The fix does what it was meant to do. On three sites, one of them 320 ms away, 1,200 carts a second got 440 refusals in 4 s before it, and none with it.
Neither version gave `-UNKNOWN` on seven sites under `auto` or `fixed-quorum`, or on five under `fast-quorum` or `leader`.

## 66a42221 showed no regression

Three and five sites got 30,000 to 200,000 `INCR`s a second, under `auto` and `leader`. Without a pause, or with one of up to 1 s, both versions gave only `-OVERLOADED`, within 3.1 s.
If two of five sites paused for 2.5 s during the overload, both gave `-UNKNOWN` and `-NOQUORUM`, the latter also after the pause, and replies after up to 5.1 s. Those counts include the paused sites' clients, and were not traced.

## Checks

No run had a split cart, a repeated `INCR` result, or a final counter outside the range of its acknowledged and unknown writes. Neither commit changes a format or an existing test's assertions.
Mixed versions, restarts and slot moves were not run, nor were the commits' own tests without their fixes.
