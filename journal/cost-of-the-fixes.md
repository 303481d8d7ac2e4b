# What the fixes cost on the booking workload

387382e and e96a46a ran alternately, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores. Each used its own generator. No run had a wrong answer.

```sh
scripts/bench-local.sh '--base-port 7300' --workload workloads/booking.json --scale 0.2 --keys 1000000 --preload --duration 22s
```

| | 387382e | e96a46a |
| --- | --- | --- |
| Write, mean floors | 1.127, 1.134, 1.138 | 1.123, 1.128, 1.118 |
| Write, p99 floors | 1.362, 1.375, 1.380 | 1.349, 1.361, 1.343 |
| Seat map, mean ms | 5.2, 5.2, 5.5 | 5.3, 5.9, 5.0 |
| CPU s per 1,000 writes | 0.271, 0.272, 0.278 | 0.253, 0.288, 0.248 |
| Largest node, MiB | 996, 931, 903 | 930, 966, 947 |

The second run of e96a46a waited 15 s for the host's processors, and the others under 2 s.

So the total shows no cost. It does not isolate the fixes, because f111dd3 lies between the two and has speed work. The workload has no `MGET` of keys that are being written,
whose cost is in [its own entry](mget-returns-impossible-state.md). The peak rate was not measured again.
