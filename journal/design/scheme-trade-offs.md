# Witnesses, advance closes, early votes and mixtures

## Problem

The latency model prefers `advance-close` almost everywhere. It ignores processing, and only estimates collisions, so the
families had to be compared on running clusters.

## Options

Ring7, seven nodes, the on-sale at scale 0.01 for 14 s, three alternating runs, with three clusters at a time on a 32-core
machine. Early votes were inverted by a one-line build overlay. Latencies are ranges of the mean, in floors.

| Scheme | Cold writes | Hot writes; their p99 | Hottest key's reads | Slowest write, ms | CPU s per 1,000 writes | Wide-area MB/s |
| --- | --- | --- | --- | --- | --- | --- |
| `advance-close` | 1.033 to 1.045 | 1.038 to 1.047; 1.16 to 1.20 | 1.04 to 1.05 | 165 to 178 | 1.32 to 1.57 | 4.2 to 4.3 |
| The same with early votes | 1.039 to 1.043 | 1.045 to 1.058; 1.22 to 1.35 | 1.11 to 1.12 | 171 to 536 | 1.69 to 1.79 | 5.5 to 5.6 |
| `witness` | 1.085 to 1.102 | 1.206 to 1.224; 1.95 to 2.60 | 1.44 to 1.55 | 416 to 489 | 1.62 to 1.81 | 5.4 to 5.6 |
| The same without early votes | 1.093 to 1.095 | 1.188 to 1.199; 2.04 to 2.13 | 1.29 to 1.34 | 252 to 274 | 1.76 to 1.84 | 5.5 to 5.6 |
| Tokyo's delays doubled: `advance-close` | 1.114 to 1.116 | 1.117 to 1.120; 1.32 to 1.33 | 1.11 to 1.13 | 314 to 333 | 1.52 to 1.60 | 4.4 |
| Tokyo's delays doubled: the mixture of `auto` | 1.049 to 1.056 | 1.050 to 1.057; 1.17 | 1.05 to 1.06 | 310 to 320 | 1.57 to 1.74 | 5.5 to 5.6 |

With faults, on 8-core machines; medians of three runs of cold writes, mean / p99:

| Ring7 | `advance-close` | `witness` |
| --- | --- | --- |
| 0 to 10 ms of jitter | 1.136 / 1.21 | 1.226 / 1.54 |
| 0.01% loss | 1.036 / 1.23 | 1.099 / 1.49 |
| 0 to 300 ms of jitter on Mumbai's links: mean at the other sites, ms | 142 to 145; 140 to 142 under `auto` | 143 to 157 |

## Choice

`auto` is right to default to `advance-close` without early votes. Early votes gain nothing while every origin's close arrives
in time, and they bring collisions, a message on every link at every flush, and the loss of the read ceiling. Even `witness` is
no slower without them: with all offsets at zero, the origins' own closes arrive before its commits do. Its weakness on hot keys
is its single alternative, which other sites learn of late. A mixture pays when one site is far from all others, for 27% more bytes.

A status interval of 1 ms was tried for the jitter target on atlantic7, on six machines. It moved p99 from 1.30 to 1.31 floors to
1.29 to 1.31, for 4 to 16% more CPU, and did not lower the mean. The default stays at 2 ms.
