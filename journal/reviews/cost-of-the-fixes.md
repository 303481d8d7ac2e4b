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
whose cost is in [its own entry](../bugs/mget-returns-impossible-state.md). The peak rate was not measured again.

## Stamp witnesses, slow start and the restored timeouts

The same command and method, in two series. No run had a wrong answer.

| | c147650 | f8c990d | 387382e | 0e5e6ab |
| --- | --- | --- | --- | --- |
| Write, mean floors | 1.125, 1.123, 1.120 | 1.148, 1.144, 1.147 | 1.139, 1.125, 1.123 | 1.147, 1.140, 1.145 |
| Write, p99 floors | 1.354, 1.349, 1.345 | 1.399, 1.394, 1.398 | 1.377, 1.361, 1.356 | 1.396, 1.388, 1.393 |
| CPU s per 1,000 writes | 0.275, 0.263, 0.261 | 0.250, 0.244, 0.273 | 0.292, 0.254, 0.249 | 0.285, 0.245, 0.231 |

So these fixes cost a write about 3 ms together. They were not timed one by one.

`scripts/booking_cases.py` also ran three times at 0e5e6ab, and docs/performance.md has its results. Against the figures there before, which were not measured alternately, a single show rose from 1.23 to 1.28 floors.
Three shares, an overload, rose from between 1.69 and 1.89 to between 1.81 and 2.37, at the same goodput. Operations now wait up to 1 s before they are shed, instead of a third of that.

## The token bound, detours and the charges of a connection

The same command and method. No run had a wrong answer. The latency is within 0.01 floors of that at 0e5e6ab.

| | 387382e | 286d124 |
| --- | --- | --- |
| Write, mean floors | 1.134, 1.129, 1.132 | 1.149, 1.148, 1.148 |
| Write, p99 floors | 1.375, 1.368, 1.368 | 1.399, 1.395, 1.398 |
| CPU s per 1,000 writes | 0.277, 0.263, 0.277 | 0.263, 0.261, 0.299 |

## The last answered write, recorded sizes and lagging replicas

The same command and method, in two series. No run had a wrong answer. The second series compares the second release with the last fix.

| | a7a162a | b8aed36 | 387382e | 0a2c690 |
| --- | --- | --- | --- | --- |
| Write, mean floors | 1.154, 1.148, 1.148 | 1.148, 1.150, 1.149 | 1.131, 1.127, 1.132 | 1.147, 1.146, 1.144 |
| Write, p99 floors | 1.409, 1.399, 1.398 | 1.398, 1.402, 1.402 | 1.370, 1.363, 1.368 | 1.398, 1.398, 1.393 |
| CPU s per 1,000 writes | 0.281, 0.257, 0.266 | 0.258, 0.267, 0.258 | 0.280, 0.258, 0.274 | 0.241, 0.274, 0.267 |

The fixes since a7a162a have no cost that these runs can resolve. All fixes together add about 2 ms, or 0.016 floors, to a write.

A later series gave 1.140, 1.146 and 1.147 mean floors at efa3e36, against 1.126, 1.128 and 1.122 at 387382e. In another, efa3e36 took 1.149 to 1.155, and 93750eb 1.152 to 1.162.

## Restores and imports

In one run each on a busy machine, a restore and an import of 100,000 keys took about 30% longer than at 387382e on ring7, and 60 to 70% longer at round trips of 600 ms.
387382e and c749b63 then ran alternately, with `onetrip local` on ring7 and values of 100 bytes. All seven nodes shared four cores with running tests, so the last two rows are noisy.

| Seconds | 387382e | c749b63 |
| --- | --- | --- |
| Import, 1,000 keys | 1.3, 1.4, 1.3 | 2.9, 3.3, 3.0 |
| Restore, 1,000 keys | 2.9, 3.2, 3.0 | 4.0, 4.1, 4.1 |
| Import, 100,000 keys | 7.4, 5.6 | 10.1, 9.2 |
| Restore, 100,000 keys | 6.7, 7.1 | 11.0, 12.3 |
| Import, a million keys | 53, 43, 49 | 31, 48, 48 |
| Restore, a million keys | 37, 40, 39 | 42, 41, 31 |

A third pair of runs with 100,000 keys was lost to a port conflict of the harness.

The extra time does not grow with the keys beyond the number of slots. A trace of the requests shows where it goes. An import makes about 15 requests in sequence, each of a round trip, to take its fence,
exclude other imports and finish. Its final scan for clients' holds took 0.7 s. A restore takes a fence too, and fences every slot that it has written before it admits clients. That took 1.3 s for all slots, in eight round trips.
Each step belongs to [a fix](../bugs/superseded-transfer-overwrites-data.md), so the cost stays. It is in round trips, which fits the larger share at 600 ms.
