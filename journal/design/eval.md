# Scripts carry their source, and access only declared keys

## Problem

Lock and rate-limit libraries need `EVAL` and `EVALSHA`. A script must commit in one round trip, and replay without a cache.

## Decisions

- **The client's node turns `EVALSHA` into `EVAL`.** A replicated table of sources would have to follow slot migrations, snapshots and backups.
  A dictionary for each link would save the same bytes without changing the log. Neither was built.
- **`NOSCRIPT` discards a transaction.** As an element of the reply, it would make a token's fingerprint depend on the node's cache.
- **A key outside `KEYS` aborts the script.** The existing retry with added keys lets a later request of the connection overtake the script,
  and need not converge for names that come from a contended counter. A conflict with the whole slot would solve both. It was not built, so BullMQ and asynq cannot run.
- **The client's node finds `TOKEN` by a run on empty keys.** Finding it at execution would cost each new token a second round trip.
  Execution verifies the token, so a wrong guess is an error without effect.

## Measurement

Seven nodes with the delays of ring7 shared five cores with `redis-benchmark`. It had 1,000 connections at Tokyo, and sent 30,000 requests in each run,
about 7,000 a second. The three kinds alternated three times. These are closed-loop runs of 4 s, without compaction or expiry.
A hold was `TOKEN`, `CHECK`, `SET`, `ONEXPIRE` and `DECR` on one counter, which fell by exactly 30,000 in each run. The source had 201 bytes.

| Request | Median, ms | p99, ms | CPU for each replica, µs | Bytes on each link | Stolen time of the whole machine, s |
| --- | --- | --- | --- | --- | --- |
| `SET` | 132, 132, 134 | 137, 139, 142 | 17, 21, 17 | 55 | 0.15, 0.87, 0.08 |
| `onetrip_exec` | 133, 136, 132 | 142, 149, 147 | 29, 27, 28 | 147 | 0.42, 0.46, 0.06 |
| `EVALSHA` | 134, 138, 133 | 385, 393, 394 | 38, 42, 38 | 360 | 0.86, 1.82, 0.04 |

The median and the CPU, at 1.3 to 1.5 times, meet the target. The p99 does not.

The first guess, that the bytes cause it, was wrong: `onetrip_exec` padded to 360 bytes had a p99 of 177, 151 and 151 ms.
The second guess is admission. A script has `TraitReturnsValues`, so `DryRunWrite` charges it 128 KiB for each key if it has a token.
A build without that trait had a p99 of 163, 159, 156 ms. The trait stays for now, since nothing else charges for a long reply in a token.

## Later changes

[Undeclared keys](undeclared-script-keys.md) now work. `NOSCRIPT` discards only a transaction with a token.
Every writing script is probed for `TOKEN`, since a pattern on the source missed a computed name.
