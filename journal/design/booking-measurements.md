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

# Second measurement

After execution beside the loop, credits, the derived cadence and the store's changes. Three alternating runs each on an otherwise idle 32-core machine.

| Build | One share | CPU s per 1,000 | Three shares, writes/s | What it adds |
| --- | --- | --- | --- | --- |
| 358d835 | 1.15 to 1.63 / 1.40 to 6.3 | 0.343 to 0.403 | 20,000 to 26,000 | |
| 169df71 | 1.12 / 1.35 | 0.242 to 0.263 | 48,000 to 53,000 | Batches on a second fiber, which took turns with the loop |
| ccc660b | 1.12 to 1.13 / 1.35 | 0.232 to 0.271 | 62,000 to 84,000 | Batches are not cut after 5 ms |
| ef4c582 | 1.12 to 1.13 / 1.35 | 0.242 to 0.272 | 76,000 to 79,000 | Replies leave the loop |
| bbda0ef | 1.12 / 1.34 | 0.222 to 0.235 | 81,000 to 90,000 | Pipelined batches, flushes without a sync |
| 03af3f6 | 1.12 / 1.35 | 0.224 to 0.243 | 76,000 to 86,000 | Paced connections, allocator limits |

Only ef4c582 and bbda0ef, and 358d835 and 03af3f6, alternated with each other. The host varies by as much as most steps, so the last step is not shown to be a loss.
One run of bbda0ef answered three shares whole, at 1.50 / 4.5.

| Target | Measured | |
| --- | --- | --- |
| CPU at one share: 0.4 of the release | 0.67 (0.240 against 0.357, medians) | Missed |
| One share: 1.07 / 1.35 | 1.12 / 1.35 | Mean missed; see booking-latency.md |
| Three shares: 1.12 / 1.5, none refused | 78,000 of 90,000, at 1.80 / 5.4 | Missed |
| Two shares on one show: 1.22 / 1.5, none refused | 1.23 / 1.46, none refused | Mean missed by 0.01 |
| Data four times the cache: 1.10 / 1.45, twice the CPU (ef4c582) | 1.15 / 1.40, none refused, 1.6 times the CPU | Mean missed |
| 35 machines: the full rates and twice them (d717934) | 141,000 and 149,000 writes/s, with only `-OVERLOADED` | Missed |
| One key at 15,000 writes/s and 240,000 reads/s, within twice the plain rates (35 machines, d717934, one run) | None refused; cold writes 1.15 / 1.65, the key's 1.38 / 2.0 | Met |
| Pools on 35 nodes and 32 cores (ef4c582) | 111 to 498 floors; 358d835 has 66 to 103 and refuses commands | Missed |

A fifth of the pools' rates takes ten cores, half of them in the kernel, so the whole needs more than the machine has, and the generator shares connections
at its limit of 20,000 descriptors. On 35 machines that case answered about half of the rates, with 4.3 million timeouts and an inconclusive check; its cause there is not known.

On 35 machines the full rates are answered whole for 11 s, at 1.22 floors. Then refusals begin. On seven such machines the same happened after 13 s with a quarter to two fifths of the cores idle,
and compaction and reads of evicted rows had a quarter of the profile. The digests of all five partitions were equal at all sites after two crashes of a site.

## Seven machines for 75 minutes

Commit d6e6820, 12 million preloaded keys, one share, the default retention, one generator a site, one run.

| Measure | Result |
| --- | --- |
| Writes answered | 26,400 of 30,000 a second, at 2.28 / 5.6 floors and 0.44 CPU s per 1,000 |
| First and last five minutes | 28,400 a second at 237 ms, and 23,900 at 312 ms |
| Errors | Only `-OVERLOADED`; the generators did not send 1,402 commands |
| Peak resident memory | 5.0 to 5.3 GiB at five nodes, 6.4 and 6.6 at two |
| Disk at the end | 8.1 to 11.5 GiB at those five, 20 at the two |
| Checks | No wrong answer in 556 million calls |

Slow replicas stood by and returned throughout, which made 289 epochs. After 30 and about 45 minutes two of them fell behind for good. At the one whose log was read, a snapshot took about six minutes,
14 transfers ended with `unexpected EOF`, and each of the two that were installed was followed within 20 s by another transfer. So the log that the peers keep
for a snapshot's receiver probably does not cover a transfer of that length. The partition ran on five voters for the rest of the run. This is the first thing to fix:
the peers must keep that log on disk, or the receiver must log it during the transfer, and a transfer must resume.
