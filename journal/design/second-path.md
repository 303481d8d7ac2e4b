# A second path against packet loss

## Problem

After a lost packet, TCP holds back a link for about a round trip. The receiver can then execute nothing: every
other vote log refers to proposals that it lacks. The timing simulation predicted a p99 of 2.05 floors at 0.01%
loss; the aim is 1.5.

## Options

Ring7, one node a site, the on-sale at scale 0.01 under `auto`, 0.01% loss on every link, 60 s. Each of three 8-core
machines ran the three variants in turn (`scripts/experiments.py run '^loss/ring7/auto'`).

| Variant | Cold writes, mean / p99 floors | Slowest write, ms | One round trip, % | Wide-area MB/s | CPU s per 1,000 writes |
| --- | --- | --- | --- | --- | --- |
| Relay only after 200 ms of silence (76bc5a1) | 1.111 / 1.38, 1.051 / 1.30, 1.057 / 1.45 | 375, 369, 372 | 99.45, 99.45, 99.09 | 3.6, 4.3, 4.3 | 2.16, 2.42, 2.53 |
| Always a second path, through the nearest peer (177ecd4) | 1.064 / 1.27, 1.043 / 1.20, 1.055 / 1.23 | 237, 190, 198 | 99.88, 99.95, 99.95 | 6.7, 7.1, 6.9 | 2.49, 2.40, 2.50 |
| A second path once a link is 15 ms late (0a28bce) | 1.050 / 1.27, 1.047 / 1.26, 1.050 / 1.27 | 216, 306, 256 | 99.86, 99.85, 99.86 | 4.3, 4.4, 4.4 | 2.37, 2.42, 2.49 |

The first machine was slow during its first run.

## Choice

The reactive path. It has most of the gain for 2% more bytes, where the permanent one costs 60% here and would
double the payload bytes at full load. It is also what repairs a half-sent proposal of a crashed origin.

Wrong guess: I expected a p99 near 2 without a second path. The cadence sends fewer packets on most links, so
stalls cover under 1% of the time at this load and show only beyond p99. More packets would move them into it.
