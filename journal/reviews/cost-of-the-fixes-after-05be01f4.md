# What the fixes after 05be01f4 cost together

Seven nodes and the generator on an otherwise idle machine of 32 AMD EPYC cores, at one share of the booking load. The two commits ran alternately, three times each, and every run passed its checks.

```sh
scripts/bench-local.sh '' --workload workloads/booking.json --scale 0.2 --keys 1000000 --preload --duration 30s --warmup 5s
```

| | 05be01f4 | aa3fcb6a, with all fixes |
| --- | --- | --- |
| Writes, mean floors | 1.148, 1.146, 1.141 | 1.146, 1.147, 1.145 |
| Writes, p99 floors | 1.407, 1.395, 1.393 | 1.393, 1.398, 1.396 |
| Reads of shows, mean floors | 1.09, 1.09, 1.08 | 1.09, 1.09, 1.08 |
| CPU seconds per 1,000 writes | 0.249, 0.229, 0.213 | 0.237, 0.246, 0.227 |

No difference exceeds the range of the runs. These have no fault, script or backup.

With two nodes a site and `--scale 0.1 --cart-share 0.1 --keys 200000` for 20 s, carts cost more. c598d8d6 has every fix that delays them.

| | 05be01f4 | c598d8d6 |
| --- | --- | --- |
| Refused carts, mean floors | 1.20, 1.19, 1.20 | 1.22, 1.21, 1.22 |
| Their p99 | 1.41, 1.39, 1.40 | 1.44, 1.43, 1.44 |
| Other writes, mean floors | 1.11, 1.11, 1.11 | 1.11, 1.11, 1.11 |
| CPU seconds per 1,000 writes | 0.550, 0.515, 0.535 | 0.563, 0.558, 0.557 |

So a cart takes about 0.02 floors longer, and that load about 4% more processor time. The row of granted carts was cut from the output.

## From 05be01f4 to 784f160e

That commit also has the last expiry of token horizons and the later fixes of the router. The first command above, three alternating runs each, in which every reply passed its check.

| | 05be01f4 | 784f160e |
| --- | --- | --- |
| Writes, mean floors | 1.15, 1.15, 1.15 | 1.15, 1.15, 1.15 |
| Writes, p99 floors | 1.41, 1.40, 1.40 | 1.40, 1.40, 1.40 |
| Reads of shows, mean floors | 1.09, 1.09, 1.09 | 1.09, 1.09, 1.09 |
| CPU seconds per 1,000 writes | 0.257, 0.244, 0.233 | 0.237, 0.260, 0.258 |

The median processor time is 6% higher, and the ranges overlap. The processors waited at most 0.3 s for their host in a run.

## From 05be01f4 to b9a63067

| Floors | 05be01f4 | b9a63067 |
| --- | --- | --- |
| Writes, mean | 1.149, 1.142, 1.144 | 1.145, 1.139, 1.148 |
| Writes, p99 | 1.403, 1.390, 1.398 | 1.394, 1.388, 1.398 |
| Reads of shows, mean | 1.088, 1.081, 1.086 | 1.084, 1.080, 1.088 |
| CPU seconds of the whole run | 453, 357, 364 | 390, 334, 372 |

No difference exceeds the range of the runs. The machine's processors waited 0.1 to 1.0 s for their host in a run.

b9a63067 has the fixes of L2, L6, L13, W1, W9 and W12 that touch ordinary commands. The runs have no fault, cart, script or backup, and are too short for token expiry. Those costs are in each bug's entry, mostly unmeasured.

## From 6a67d0c6 to 84fa812f

The same command for 25 s, and a second load on three partitions with `--scale 0.08 --keys 200000 --cart-share 0.1` for 20 s. Three alternating runs each, without an error or a wrong answer.
The machine's processors waited 27 to 237 s for their host in the runs of 6a67d0c6, and 2 to 191 s in those of 84fa812f. The latency follows that more than the commit.

| Mean floors, or CPU | 6a67d0c6 | 84fa812f |
| --- | --- | --- |
| Writes | 1.270, 1.154, 1.201 | 1.156, 1.265, 1.149 |
| CPU seconds per 1,000 writes | 0.310, 0.272, 0.284 | 0.286, 0.288, 0.266 |
| Carts | 1.215, 1.203, 1.264 | 1.237, 1.198, 1.201 |
| CPU seconds per 1,000 writes, with carts | 0.597, 0.598, 0.615 | 0.626, 0.563, 0.582 |

No difference exceeds the range of the runs. They have no script, whose admission now runs one in 13 twice.

## From 6a67d0c6 to 4e5270a1

That commit also has the smaller bursts and the admission's trial runs. Three alternating runs each. The first load is `--scale 0.6 --keys 300000` for 15 s, which is at the limit of one partition.
The others are `redis-benchmark` at Tokyo: one connection with 4,000 `SET`s in flight, and 16 with 100 Lua holds each.

| | 6a67d0c6 | 4e5270a1 |
| --- | --- | --- |
| Writes answered a second, of 90,000 | 89,349, 78,487, 89,620 | 77,995, 78,428, 88,580 |
| Their mean, floors | 1.45, 1.68, 1.48 | 1.61, 1.80, 1.54 |
| Their p99 | 3.6, 4.5, 2.7 | 6.9, 5.9, 4.7 |
| `SET`s a second | 25,618, 25,474, 25,644 | 25,445, 24,163, 25,657 |
| Lua holds a second | 11,352, 11,320, 11,125 | 11,445, 10,654, 11,403 |

At the limit, the p99 was higher in every run, and the throughput's ranges overlap. The cause was not traced. The last two loads are bounded by the round trip, so they do not show the processor time of trial runs.

## From 51c30799 to 3e057a3d

A transaction across partitions is now answered once its inputs are synced. The load is `--scale 0.1 --cart-share 0.1 --keys 200000` for 20 s, with two nodes a site. Three alternating runs each, without an error or a wrong answer.

| Mean floors, or CPU | 51c30799 | 3e057a3d |
| --- | --- | --- |
| Granted carts | 1.19, 1.18, 1.18 | 1.20, 1.19, 1.20 |
| Other writes | 1.11, 1.10, 1.10 | 1.11, 1.10, 1.11 |
| CPU seconds per 1,000 writes | 0.564, 0.526, 0.524 | 0.524, 0.518, 0.527 |

So a cart takes about 0.01 floors longer on that disk. These commits also have the deferral of writes behind long chains of reads, which this load does not trigger.

## From 6a67d0c6 to b3eae2bc

That commit also has the [whole send budget for a late flush](../bugs/overload-gives-more-unknown-outcomes.md). The loads are `--scale 0.2` and `0.6` with `--keys 300000`, for 15 s. Three alternating runs each, without a wrong answer.

| Writes, floors (mean / p99), or CPU | 6a67d0c6 | b3eae2bc |
| --- | --- | --- |
| One share | 1.15 / 1.40, 1.15 / 1.39, 1.15 / 1.40 | 1.14 / 1.38, 1.14 / 1.39, 1.14 / 1.40 |
| Three shares | 1.53 / 3.16, 1.27 / 1.57, 1.30 / 1.67 | 1.28 / 1.64, 1.28 / 1.61, 1.38 / 2.12 |
| CPU seconds per 1,000 writes, at three shares | 0.224, 0.196, 0.202 | 0.200, 0.203, 0.210 |

The higher p99 of 4e5270a1 did not show. This host was quieter, so both commits had more margin than in that comparison.
