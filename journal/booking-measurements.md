# The booking workload against its targets

The table in docs/performance.md is commit 3ed3169 against 358d835, three alternating runs on an otherwise idle 32-core machine, with one generator build for both.
The runs last 22 s with 200,000 order keys, so no token expires in them.

| Target | Measured | |
| --- | --- | --- |
| CPU at one share: 0.4 of the release | 0.69 (0.274 against 0.400 s per 1,000 writes, medians) | Missed |
| One share: 1.07 / 1.35 | 1.133 / 1.37, none refused | Missed |
| Three shares: 1.12 / 1.5, none refused | 36,000 of 90,000 writes/s; 81,000 with three partitions, at 2.3 / 7.8 | Missed |
| Two shares on one show: 1.22 / 1.5, none refused | 48,000 of 60,000, at 1.87 / 6.0 | Missed |
| Data about four times the cache: 1.10 / 1.45, none refused, twice the CPU | 1.22 / 1.53, none refused, 1.5 times the CPU | Latency missed |
| A token: 16 bytes, no proposal each | 13.9 bytes; see token-table.md | Met |

Under overload the new admission answers more, and its p99 is up to twice the release's.
The plain on-sale on 35 nodes costs the same as before: 0.121 to 0.127 s against 0.121 to 0.132 (b12ce7e, three alternating runs).

## Bottleneck

The profile at one share is flat. The partition's loop has 47% of the CPU, of which execution with its prefetching is half. Client connections have 17%, and the store's writer and flusher 14%.
The largest leaves are system calls (16%), prefetches that wait for memory (4%) and copying (4%). The loop takes about 18 µs a write, and three shares need under 11.
Several partitions on a node use its cores today, at the fixed cost of more flushes. Parallel execution inside a partition is not built.

## Seven machines for 30 minutes

Shared virtual machines of four cores, delays set in the network, one generator on an eighth machine, 12 million preloaded keys, one share, commit 3ed3169, one run.

| Measure | Result |
| --- | --- |
| Writes answered | 14,900 of 30,000 a second, at 2.4 / 6.5 floors and 0.73 CPU s per 1,000 |
| First and last 90 s | 16,700 a second at 302 ms, and 16,700 at 308 ms |
| Other errors than `-OVERLOADED` | One `-NOQUORUM`, 37 `-UNKNOWN`, and 5,271 commands without a reply in 5 s |
| Resident memory, sampled each minute | At most 4.4 GiB at five nodes. Two fell behind, installed five and seven snapshots, and reached 8.2 GiB |
| Disk | 3.8 to 4.5 GiB at the end at those five nodes, and up to 10.5 GiB at the other two |
| Checks | No wrong answer in 187 million calls |

The same work costs about 2.7 times the CPU there, and single machines lost up to 1.4 cores to other guests for minutes. In runs of 24 s without preloaded keys the release
answered 16,400 writes/s on those machines, and 7c33744 25,700. The run ended before any token expired, so it does not show level disk use. The memory of a replica that
catches up under load is not explained; its Go heap had reserved 5 GiB. The runs of 75 minutes and on 35 machines were not made, since seven machines do not carry one share.
