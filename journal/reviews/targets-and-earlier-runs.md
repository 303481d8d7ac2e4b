# Targets, misses and earlier runs up to the third release

The manual used to give each figure beside its target, its commit and the runs that it had replaced. A user could not tell which number described the product,
so docs/performance.md now has only the latest measurement of each case. This entry keeps that page as it stood after the third release (482090b), followed by the similar passages of other pages.
"This one" in a table is the build that was current then.

One statement below was already stale: that `auto` misses its margin on 1 of 30 modelled topologies. Since f111dd3, docs/schemes.md has said that its mean is never more than 2% higher,
and `internal/consensus/synthesis/auto_test.go` fails above 1.02. It was not carried over.

Latency is measured at the client, open loop, with every answer checked. It is given in *floors*: multiples
of a site's round trip to its third-nearest peer, which averages 124.1 ms on `ring7` and 119.6 ms on
`atlantic7`. A pair is mean / p99. No run on this page had a wrong answer.

All machines are AMD EPYC virtual machines on shared hosts, so identical runs differ. Delays are injected
unless stated otherwise. The *baseline* is commit 5f7f87c. The rows for jitter, loss, switches and changed delays, and the
sections on conflicts, presets, 35 nodes on one machine, recovery and booking, were measured at commit c89c766 unless they name another.

## The booking workload

[`workloads/booking.json`](../../docs/benchmark.md) on ring7. One *share* is a partition's part of the full load: 30,000 writes/s and 80,000 reads/s.
Its conflicts allow 1.03 / 1.27 floors at one share, and 1.12 / 1.28 on a single show.

### On one machine

Seven nodes and the generator on 32 cores. Ranges span three runs of 22 s. The first release was measured separately.

```sh
make build && scripts/booking_cases.py one-share small-cache single-show three-shares
```

| Offered | Build | Writes answered a second | Mean, floors | p99, floors | CPU s per 1,000 writes |
| --- | --- | --- | --- | --- | --- |
| One share | This one | All | 1.14 to 1.15 | 1.39 to 1.40 | 0.26 to 0.30 |
| | First release | 28,500 to all | 1.15 to 1.63 | 1.40 to 6.3 | 0.34 to 0.40 |
| One share, with data four times the cache | This one | All | 1.16 to 1.18 | 1.42 to 1.46 | 0.41 to 0.46 |
| Two shares on one show | This one | All | 1.28 | 1.54 to 1.55 | 0.24 to 0.25 |
| Three shares | This one | 76,000 to 85,000 | 1.81 to 2.37 | 6.0 to 7.1 | 0.25 to 0.27 |
| | First release | 20,000 to 26,000 | 1.76 to 1.80 | 2.8 to 2.9 | 0.48 to 0.63 |

Every command that was not answered got `-OVERLOADED`. A partition replicates on one thread and executes on a second, which limits it.

| Further case of the script | Result of three runs |
| --- | --- |
| `stutter`: Singapore pauses for 200 ms each second, at 3,000 writes/s | Writes elsewhere take 1.09 / 1.39 to 1.44 after 10 s |
| `sale-opens`: a step from a twentieth of a share to a whole one | 142 to 143 / 174 to 176 ms in the first second, none refused |
| `245-nodes`: the plain on-sale at scale 0.05 | 1.24 to 1.29 / 1.8 to 2.1 |
| `pools`: the whole plain on-sale on 35 nodes, without pipelining | Not carried: replies are 14 s late on average, or more |

### On separate machines

Shared virtual machines of 4 cores, with delays set in the network, an MTU of 60,000, and [one generator a site](../../docs/benchmark.md#one-generator-a-site) with `--reuse`.
Software tunnels take about 0.8 of each machine's cores at one share. One run each.

| 35 machines, 60 million keys | Writes answered a second | Floors |
| --- | --- | --- |
| `--scale 0.05`, 20 s | All | 1.11 / 1.43 |
| `--scale 0.5`, the first 17 s | All | 145 / 198 ms |
| `--scale 1`, 45 s | 141,000 of 150,000 | 1.61 / 4.4 |
| `--scale 2`, 25 s | 149,000 of 300,000 | 2.50 / 7.3 |

Plan for about 15,000 such writes a second for each partition on machines like these. At that load, a write elsewhere takes at most 338 ms when a site crashes.
When it returns after 15 s, its clients are served within a second through other sites, none is refused, and writes elsewhere take at most 393 ms. It votes again after 42 s.
At the full rates the other sites lack that capacity: they refuse up to half of the commands of a second, and writes take up to 1.5 s.

Seven such machines do not carry one share for 75 minutes with 12 million keys. They answer 28,400 writes/s at 237 ms in the first five minutes, and 23,900 at 312 ms in the last.
Five nodes stay below 5.4 GiB of memory, and end with 8 to 12 GiB of disk. Two fall behind and do not catch up while the load lasts; they reach 6.6 GiB and 20 GiB.
That run, of commit d6e6820, predates the [capacity reserved](../../docs/overload.md) for a replica that catches up.

## Missed targets

Each section has the figures. From here on, those that miss a target or an aim are in bold.

| Section | Missed |
| --- | --- |
| [The booking workload](#the-booking-workload) | CPU, mean latency, three shares, connection pools, the full rates on 35 machines, and the run of 75 minutes; see [the journal](../design/booking-measurements.md) |
| [Latency under `auto`](#latency-under-auto) | On atlantic7, the p99 with jitter, and the on-sale on an 8-core machine. The aim for a site's crash, in the slowest runs. The margin of `auto` over the presets, on one modelled topology |
| [35 nodes on one machine](#35-nodes-on-one-machine) | Cold writes under `auto` and under `witness`, in some runs |
| [Full load](#full-load) | Cold writes on one machine, on 35, and at twice the rates. CPU on 35 machines, and its aim on both. The aim for a site's crash. An idle node's CPU, at its maximum |
| [Cluster size](#cluster-size) | At 994 nodes: cold writes, idle CPU, the slowest write after a site's crash, and throughput per core at equal total load |
| [Recovery](#recovery) | Resuming with a bare majority on lossy links. The slowest write after a crash under a pinned preset |
| [Booking operations](#booking-operations) | The slowest first reads of a seat map, on a busy machine |
| [Schemes](../../docs/schemes.md#presets) | The predicted mean of `witness` on atlantic7 |

Two targets are not measured: 20,000 connections to one node, and how soon `auto` adapts to the start of an on-sale.

## Latency under `auto`

Seven nodes and the generator on one 8-core machine. Each cell is the median of three runs, with the worst
in parentheses. The on-sale runs at scale 0.01.

```sh
make build && scripts/experiments.py run --repeats 3 > results.jsonl   # about four hours; see --shard
scripts/experiments.py table < results.jsonl
```

| Case | Target | ring7 | atlantic7 |
| --- | --- | --- | --- |
| Cold writes | 1.05 / 1.12 | 1.034 / 1.06 (1.037 / 1.07) | 1.040 / 1.09 (1.041 / 1.09) |
| The on-sale's hot keys | 1.18 / 1.45 | 1.038 / 1.18 (1.042 / 1.22) | 1.042 / 1.16 (1.043 / 1.16) |
| One key at 15,000 writes/s | 1.22 / 1.45 | 1.194 / 1.35 (1.196 / 1.36) | 1.129 / 1.28 (1.131 / 1.29) |
| Cold reads | 1.05 / 1.12 | 1.034 / 1.06 (1.036 / 1.07) | 1.037 / 1.09 (1.038 / 1.09) |
| Reads of that one key | 1.30 / 1.60 | 1.178 / 1.33 (1.180 / 1.34) | 1.115 / 1.27 (1.117 / 1.27) |
| Cold writes, 0 to 10 ms of jitter | 1.17 / 1.30 | 1.138 / 1.22 (1.147 / 1.24) | 1.145 / **1.31** (1.149 / 1.32) |
| Cold writes, 0.01% packet loss | 1.10 / 2.3; aim 1.5 | 1.038 / 1.24 (1.038 / 1.24) | 1.052 / 1.29 (1.053 / 1.30) |
| Slowest write elsewhere when a site crashes, 21 runs | 600 ms; aim 400 | 343 (**459**) ms | 345 (**483**) ms |
| The same when two crash | 900 ms | 518 (744) ms | 386 (590) ms |
| Added by a switch to `auto`, worst of 21 runs; none refused | 40 ms | 34 ms | 7 ms |
| Mean from 10 s after one site's delays double, against a fresh cluster | +5% | 162.5 against 162.2 ms | 157.0 against 157.7 ms |

The on-sale on atlantic7 ran on 8 cores of an idle 32-core machine. On a contended 8-core machine its cold writes miss the target,
at **1.071 / 1.34 to 1.298 / 2.00** in three runs. So do its cold reads, and its hot keys in the worst run.

A write spends about 4 ms on two flush intervals and two syncs, which is 6% of Virginia's floor of 68 ms; jitter alone adds up to
29% there. On the one key every site gets its full rate, at a mean of 1.04 to 1.33 floors.

On 20 generated topologies, the mean under `auto` is 0.992 to 1.006 of that of the better of the two best-predicted
presets, against a target of 1.02. **In the latency model, `auto` misses that target on 1 of 30 topologies**; see [schemes](../../docs/schemes.md#auto).

### Conflicts

2,000 writes/s, of which a share goes to one key. Under `auto`, at least 99.9% of the writes take one round trip at
every share, on both topologies, against a target of 99%. `scripts/experiments.py chart < results.jsonl` draws the chart.

![Mean write latency against the share of writes on one key, for each scheme](../../docs/conflict.svg)

### Presets

Mean of cold writes in ms under the on-sale, predicted / measured, from the same runs. The target is within 10% of the prediction.

| Topology | `advance-close` | `witness` | `leaderless` | `leader` | `fixed-quorum` | `fast-quorum` |
| --- | --- | --- | --- | --- | --- | --- |
| ring7 | 124.1 / 128.8 | 128.1 / 136.1 | 152.0 / 157.2 | 162.1 / 168.2 | 169.7 / 173.8 | 184.3 / 190.7 |
| atlantic7 | 119.9 / 124.3 | 125.2 / 131.5 | 144.6 / 150.0 | 142.6 / 152.2 | 149.4 / 157.2 | 170.6 / 178.8 |

## 35 nodes on one machine

7 x 5 nodes and the generator on 32 cores, with the on-sale at scale 0.05. Three runs of each version, alternating.

```sh
scripts/bench-local.sh '--nodes-per-site 5' --workload workloads/onsale.json --scale 0.05 --duration 12s
```

For atlantic7, give both `local` and `bench` the flag `--topology topologies/atlantic7.json`.

| Measure | Target | Baseline | Onetrip |
| --- | --- | --- | --- |
| Cold writes, ring7 | 1.05 / 1.12 | 1.088 / 1.25, 1.057 / 1.17, 1.049 / 1.22 | **1.064 / 1.18**, 1.043 / 1.11, **1.061 / 1.14** |
| Cold writes, atlantic7 | 1.05 / 1.12 | 1.096 / 1.28, 1.065 / 1.18, 1.077 / 1.21 | **1.074 / 1.26**, 1.048 / 1.11, **1.070 / 1.18** |
| Granted hot writes, ring7 | 1.18 / 1.45 | 1.093 / 1.28, 1.060 / 1.26, 1.055 / 1.28 | 1.087 / 1.28, 1.047 / 1.22, 1.072 / 1.29 |
| CPU seconds per 1,000 writes, ring7 | | 1.57, 1.57, 1.55 | 1.18, 1.21, 1.20 |

The latency ranges overlap; only the CPU gain exceeds the noise. The nodes share one disk, and the cold target
holds only in the run with the least contention for the host. With `local --scheme witness`, cold writes average 1.08
to **1.16** floors in nine runs, with a median of 1.10. Three of the nine miss the target of 1.12.

## Full load

The whole on-sale is 150,000 writes/s and 400,000 reads/s on 7 x 5 nodes.
[The roofline](../design/roofline.md) is 1.03 floors and 0.07 CPU seconds per 1,000 writes.

### One machine

32 cores for the nodes and the generator, 10 million keys, 30 s, seven runs at commit 7db4e18. The nodes share one disk.

```sh
sed 's/60000000/10000000/' workloads/onsale.json > bin/onsale.json
scripts/bench-local.sh '--nodes-per-site 5' --workload bin/onsale.json --preload --duration 30s --warmup 4s --history-limit 200000
```

| Measure | Target | Baseline | Onetrip |
| --- | --- | --- | --- |
| Writes answered a second | 150,000 | 17,000; two runs did not finish | 150,000; **one run refused 2.9% of its commands** |
| Cold writes | 1.10 / 1.30 | 20 / 34 | **1.146 / 1.58** at the median; 1.093 / 1.30 at best, and 1.192 / 4.2 at worst |
| CPU seconds per 1,000 writes, reads included | 0.14; aim 0.06 | 1.77 | 0.125 to 0.128: within the target, but **the aim is missed** |
| Wide-area bytes, in units of six copies of the arguments | 1.4 | | 1.17 to 1.20 |

The machine is about 80% busy, and a run this short contains no compaction. With one, or on a contended host, latency can rise to several floors
and commands are refused. These runs lost up to 5% of their time to other guests. On a host that took 10 to 32%, a third to over half of the writes were refused.
The baseline's runs last 20 s, with a newer `onetrip bench`.

### 35 machines

4 cores each, 60 million keys, delays set in the network, and [one generator a site](../../docs/benchmark.md#one-generator-a-site) with `--reuse`. One run
each, with an MTU of 60,000: the full and the doubled rates at commit 058babb, and the rest on another cluster, at 629e0be or shortly before. Floors are those of the configured delays. On a like cluster, measured round trips were within 4 ms of them. Traffic passed through software tunnels on the machines'
own cores, so a client's round trip to its node took 2 to 10 ms there. In the run of ten minutes, five machines lost over 10% of their busy time to other guests, and the worst 23%.

| Case | Measure | Target | Measured |
| --- | --- | --- | --- |
| The full rates, `--duration 600s` | Cold writes | 1.06 / 1.20 | **1.105 / 1.29**; none of 330 million operations failed |
| | CPU seconds per 1,000 writes | 0.14 | **0.178** |
| | Wide-area bytes | 1.4 | 1.20 |
| | Largest node, at 12 to 13 million keys | 4 GiB | 2.9 GiB |
| Twice the rates for 21 s, `--overload 2` | Cold writes | 1.10 / 1.40 | **1.21 / 2.5, with 0.06% refused** |
| | CPU seconds per 1,000 writes | | 0.115 |
| Four times the rates for 30 s, `--overload 4` | Goodput | 80% of its peak | 87% on average, and 82% in the worst second; the peak was 1.24 million operations/s |
| | Errors | | Only `-OVERLOADED`; the slowest write took 1.0 s |
| | Largest node | Bounded | 2.9 GiB |
| | Latency afterwards | Normal in 2 s | Normal in the first second |
| A site is killed at the full rates | Slowest write elsewhere | 600 ms; aim 400 | **404 ms** |
| | From restart until its nodes serve | 30 s | 10 to 26 s at up to 3.5 GiB, with writes of up to 685 ms elsewhere; on the other cluster, with CUBIC |

The rows for overload predate [fair admission](../../docs/overload.md). With seven nodes on one machine, it [costs about 13%](../design/admission.md#fairness-between-connections) of the goodput under overload, all of it reads.

The replicas' own metric `onetrip_latency_floors` excludes the client's hop. It averaged 1.054 over the ten minutes, in floors of the measured round trips.
A write waits for the closes of all seven replicas, so a stall of any of them can delay it. Seven nodes with the same load each, on one idle
machine, [meet both latency targets](../../docs/storage.md#in-a-cluster). A node with an empty disk serves after 72 s (commit f69125e).

### Slow and lossy links

Seven machines of 4 cores with an MTU of 1,500 and a generator on each. The on-sale runs at scale 0.2, which is one partition's full load: 110,000 operations/s, and about 42 Mbit/s from each
node. Each condition applies to everything that the nodes send, for 10 to 15 s, in one run. Ranges are over single seconds.
The nodes come from [`scripts/hosts.py`](../../docs/local-cluster.md#on-several-hosts), and the load from [one generator a site](../../docs/benchmark.md#one-generator-a-site) with `--scale 0.2` and `merge --timeline`.

| Condition | Congestion control | Operations answered a second | Mean write, ms |
| --- | --- | --- | --- |
| None | BBR | All | 130 to 133 |
| 0.01% loss | BBR | All | 132 to 144 |
| 0.1% loss | BBR | All | 147 to 182 |
| 1% loss | BBR | All | 275 to 365 |
| 0.01% loss | CUBIC | All | 132 to 138 |
| 0.1% loss | CUBIC | 44,000 to 60,000 after 5 s | 391 to 809 |
| 1% loss | CUBIC | 6,000 to 9,000 after 4 s | 400 to 617 |
| 20 Mbit/s for each node | BBR | 35,000 to 43,000 after 5 s | 181 to 241 |

Operations that were not answered were refused. These runs are of a build between commits 5393de5 and 058babb, before proposals were [paced](../../docs/architecture.md#flushes-and-links). The cut to 20 Mbit/s first delayed writes by over 2 s, and 6,493 got `-UNKNOWN`; with CUBIC, 176 did. The injected loss of the other sections does not model TCP's window.

### An idle node

It uses 2.3 to 2.8% of a core on average, and **3.2%** at most, against a target of 3%. That is `scripts/hosts.py report` on 7 and 35 nodes of one busy
32-core machine, in three runs, at least 13 s after the last command. The first write on such a dormant partition takes 162 to 225 ms on ring7, in three samples.

### Settings

Seven nodes and the generator on 8 cores, medians of three runs. Each group ran on another machine, so compare within a group only.

```sh
scripts/bench-local.sh 'LOCAL FLAGS' --workload workloads/onsale.json --scale 0.05 --duration 14s --warmup 4s BENCH FLAGS
```

| Flags | Cold writes | CPU seconds per 1,000 writes | Wide-area bytes |
| --- | --- | --- | --- |
| `local --status-interval` 1ms, 2ms, 5ms | 1.026, 1.034, 1.058 | 0.41, 0.36, 0.30 | 1.74, 1.48, 1.33 |
| `local --partitions` 1, 2, 4 | 1.052, 1.078, 1.115 | 0.45, 0.51, 0.59 | 1.45, 1.73, 2.24 |
| `bench --connections` 1, 16, 428 (unpipelined) | 1.044, 1.042, 1.044 | 0.38, 0.40, 0.40 | 1.46, 1.47, 1.46 |

## Cluster size

[`scripts/hosts.py`](../../docs/local-cluster.md) on up to 98 machines of 8 cores with delays set in the network, and generators on other machines. Each partition gets the same
load, 1,056 writes/s with their reads: the on-sale, with a `--scale` of the nodes of a site divided by 142. One run each, of 20 to 25 s, with CUBIC.

| Measure | 35 nodes, 5 a machine | 252 nodes, 9 a machine | 994 nodes, 10 a machine | Target at 994 |
| --- | --- | --- | --- | --- |
| Writes a second | 5,260 | 38,000 | 144,000 | |
| Writes for each CPU second of the nodes | 540 | 660 | 660 | 70% of that at 35 |
| Cold writes | 1.098 / 1.27 | 1.132 / 1.40 | **1.26 / 3.7 to 1.37 / 5.0** | A mean of 1.10 |
| The mean at the replicas | | | 1.079; 1.051 where none lost over 20% of its time | |
| Connections of a node, and the clients' among them | 42, 32 | 38, 32 | 68, 64; 6 when idle | |
| Resident memory of a node | 60 MiB | 60 MiB | 63 MiB | |
| Idle CPU of a node | | | **3.9%** | 3% |
| From start until all serve, `init` included | 8.2 s | 5.7 s | 12 s | |
| One site killed: slowest write elsewhere | | | **1.0 to 1.4 s** | 600 ms |
| From its restart until all its nodes serve | | | 13 s | |

At 994 nodes each site has four generators with `--scale 0.25`, and the range is over the four merged reports. One report is inconclusive, because one of the
28 generators did not start in time. A single generator a site is too few: its clients see 7 floors and timeouts, probably because of its machine's tunnel.

A tenth of the machines lost over 27% of their time to other guests, and one 74%. Without any injected fault, 2,183 writes got `-UNKNOWN`.

The nodes are small, so their CPU is mostly the fixed cost of flushing, over a fifth of a core each. **Against 35 nodes that carry the same total load, 994 nodes
reach 13% of the throughput per core**, so the target of 70% holds only at equal load for each node.

On one 32-core machine, `onetrip local --nodes-per-site N --status-interval 20ms --cache-bytes 33554432` is ready after 2.2 to 2.5 s with 35 nodes, 3.4 to 3.9 s with 252, and
40 to 43 s with 994, which saturate it (three runs at commit 4b1123c). With that flush interval, 252 nodes take 1.20 floors for cold writes at `--scale 0.01 --connections 2`.

[The journal](../design/real-machines.md) has the runs with power loss, partitions, full disks and stepped clocks.

## Against etcd

`make etcd-bench ETCD_BENCH_FLAGS='-duration 5s -min-peak 16000'` on 32 cores: etcd 3.4.16 with its leader at its best site, and seven Onetrip nodes, on ring7.
Medians of three runs, with latencies in ms. The search for the peak has steps of up to 25%. The target is a quarter of etcd's CPU.

| Case | etcd | Onetrip |
| --- | --- | --- |
| Writes, 700/s | 222 / 331 | 127 / 157 |
| Linearizable reads, 700/s | 330 / 637 | 127 / 156 |
| Decrements of one key, 100/s | 9.2 granted a second, nearly all at the leader's site | 99 a second from all sites, at 132 / 167 |
| Peak writes a second, without reads | 31,500 at 315 / 586; 30,800 to 31,800 | 159,000 at 148 / 193; 128,000 to 183,000 |
| CPU seconds per 1,000 writes at the peak | 0.585; at most 0.597 | 0.073; at most 0.075 |

## Recovery

`go test ./test/faults -run '^$' -bench . -benchtime 1x`: seven nodes on 32 cores, ring7, the on-sale at scale 0.05, one run.

| Case | Target | Measured |
| --- | --- | --- |
| Three sites killed: slowest write elsewhere | Writes commit | 696 ms, and no failed operation |
| Two sites wiped, until they serve | Nothing lost | 2.2 s |
| Four sites down, from the return of one until all four commit | 2 s | 1.9 s after a kill, 0.5 s after a pause |
| An origin killed with 29,475 proposals in flight, until all are decided | 1 s | 876 ms |
| A wiped node with a million keys, until it serves | 30 s | 5.3 s |

With jitter, loss or longer delays on a bare majority's links, resuming misses the target of 2 s: it takes **up to 6.8 s** in
`go test ./test/promises -long` (commit 570d9cd). It needs about three round trips to the farthest member, and on lossy links the majority can be lost and regained meanwhile.

The crash targets of 600 and 900 ms are for `auto`. Under a pinned preset, the slowest write takes **up to 939 ms** after one crash and **1,071 ms** after two, in
the simulator (`go test ./internal/testing/sim -run '^$' -bench CrashLatency -benchtime 1x`, commit 7d41f70).

In 30 minutes of random faults on 8 cores (`scripts/soak.sh 30 13`, commit e17d7bb), a node's peak memory in each five minutes is 153 to 169 MiB, and its
log 22 to 29 MiB.

## Booking operations

Seven nodes on 8 cores unless stated, ring7, one run each.

| Command | Case | Target | Measured |
| --- | --- | --- | --- |
| `onetrip bench booking --duration 15s` of the first release | Hold, confirm, release; mean | Within 5% of a plain write on their counter, 145.4 ms | 145.8, 144.0, 144.5 ms |
| | Extend | Within 5% of an uncontended write, 128.8 ms | 129.1 ms |
| | `STALEGET` of 5,000 seats, mean / p99 | 10 ms | 5.2 / 9.2 ms |
| `onetrip bench commands --filter 'STALEGET SEATS' --repeats 15`, on 4 cores of a busy 32-core machine; three runs at commit 7d41f70 | The first `STALEGET` of 5,000 keys, mean / slowest | 10 ms | 7.1 / **13.9**, 9.1 / **18.0**, 8.0 / **16.8** ms |
| `onetrip bench expiry`, 35 nodes on 32 cores | A million holds expire in a minute: latest refund | 1 s | 285 ms |
| | Plain writes meanwhile, mean / p99 | | 128.2 / 158 ms; 126.9 / 156 when idle |

With 18,900 connections to one node, each idle after one write, a connection takes 13.5 KiB of resident memory, against a target of 64 KiB.
The machine's descriptor limit of 20,000 allowed no more. The repository has no command for that run; [clients](../../docs/client-reference.md#cost) has one for 7,000 connections.

## From other pages

| Page | Passage |
| --- | --- |
| scaling.md, now [membership](../../docs/membership.md#measured) | Growing from 5 to 8 nodes a site had three targets: a p99 under 2 floors, no failed command, and each partition's slots within 15%. It measured 1.34 to 1.59, none, and exactly 2,048. On an overloaded machine [the target is missed](../design/membership.md#measured) |
| backup.md, now the [backup reference](../../docs/backup-reference.md#speed) | The runs with 3 million keys are of 387382e |
