# What the fixes after 05be01f4 cost together

Seven nodes and the generator on an otherwise idle machine of 32 AMD EPYC cores, at one share of the booking load. The two commits ran alternately, three times each, and every run passed its checks.

```sh
scripts/bench-local.sh '' --workload workloads/booking.json --scale 0.2 --keys 1000000 --preload --duration 30s --warmup 5s
```

| Floors | 05be01f4 | b9a63067 |
| --- | --- | --- |
| Writes, mean | 1.149, 1.142, 1.144 | 1.145, 1.139, 1.148 |
| Writes, p99 | 1.403, 1.390, 1.398 | 1.394, 1.388, 1.398 |
| Reads of shows, mean | 1.088, 1.081, 1.086 | 1.084, 1.080, 1.088 |
| CPU seconds of the whole run | 453, 357, 364 | 390, 334, 372 |

No difference exceeds the range of the runs. The machine's processors waited 0.1 to 1.0 s for their host in a run.

b9a63067 has the fixes of L2, L6, L13, W1, W9 and W12 that touch ordinary commands. The runs have no fault, cart, script or backup, and are too short for token expiry. Those costs are in each bug's entry, mostly unmeasured.
