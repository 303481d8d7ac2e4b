# The baseline

The tag `baseline` is commit 5f7f87c9e624. Later versions are measured against it.

Ring7, 7 x 5 nodes, `workloads/onsale.json` at scale 0.05 for 11 s, on a 32-core AMD EPYC virtual machine:

```sh
scripts/bench-local.sh '--nodes-per-site 5 --scheme NAME' --workload workloads/onsale.json --scale 0.05 --duration 11s
```

| Scheme | Predicted ms | Cold writes, mean ms, three runs | Mean floors | CPU s per 1,000 writes |
| --- | --- | --- | --- | --- |
| `witness` | 128.1 | 137.9, 135.7, 134.8 | 1.118, 1.100, 1.090 | 1.85, 1.76, 1.68 |
| `auto` (chose `advance-close`) | 124.1 | 132.6, 129.8, 143.1 | 1.068, 1.045, 1.154 | 1.61, 1.53, 1.35 |
| `leader` | 162.1 | 173.5, 179.0, 174.3 | 1.392, 1.438, 1.399 | 1.77, 1.77, 1.64 |
| `fast-quorum` | 184.3 | 190.1, 627.5, 189.3 | 1.559, 5.122, 1.552 | 1.72, 1.75, 1.66 |
| `fixed-quorum` | 169.7 | 175.3, 210.0, 189.9 | 1.394, 1.675, 1.512 | 1.72, 1.54, 1.37 |
| `leaderless` | 152.0 | 158.5, 211.0, 156.8 | 1.292, 1.721, 1.278 | 1.79, 1.21, 1.65 |

No run had a wrong answer. Each round also killed all 35 processes under load and started them again a second later;
no acknowledged write was lost.

In the first round every preset is within 10% of its prediction. Six cells of the other two are not. The host was
overcommitted: the virtual CPUs waited 188 s for it in the first round, and 525 and 462 s in the others, against 1 to
8 s in a quiet run. `docs/performance.md` has the current figures.

The first version that ran end to end (dafa9f7) did not qualify: `witness` averaged 1.115 to 1.149 floors in six runs,
at 2.7 s of CPU per 1,000 writes. `wakeups.md` and `message-cadence.md` describe the difference.
