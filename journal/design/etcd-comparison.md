# Comparing with etcd on the same delays

## Problem

etcd has no injected delays, and the comparison must run without root privileges, so without `tc`.

## The proxy

A proxy for each pair of members does not work: a member has one advertised URL, which the cluster replicates and
every peer dials. So there is one proxy a member, and it finds the sender in the `X-PeerURLs` header of Raft requests.
Health probes have no such header and their connections may be reused for Raft, so the proxy looks until it finds one.

The proxies run in the benchmark's process, and etcd's CPU comes from its own metrics. Onetrip's CPU includes its
injection of delays.

With the leader at canada, ring7 predicts a mean write of 218.6 ms. Measured: 226 ms with the data in memory, and 238 ms on a
disk that other work shared. So etcd and the proxy together add at most 8 ms without a disk.

## Fairness to etcd

Each site's clients use their own member. The compare-and-swap loop starts with a local read and gets the new value in
the reply to a failed swap, so an attempt is one write. Both systems get the same arrival times and keys from one generator.

## Measurements

Single runs with etcd 3.4.16 on a shared 32-core virtual machine with a load average of about 20. Mean / p99 in ms.

| Case | etcd | Onetrip |
| --- | --- | --- |
| Write, 700/s | 238 / 360 | 128 / 157 |
| Linearizable read, 700/s | 336 / 643 | 128 / 157 |
| Hot key, 3.5/s | 983 / 5,310 | 134 / 204 |
| Hot key, 100/s | 9.1 grants/s, all to the leader's site; 88% unanswered | 99 grants/s at 133 / 170, from every site |

A second run confined each system and the generator to 4 cores, with the data in memory. etcd sustained 5,000 puts/s at
0.60 CPU-seconds per 1,000. Onetrip sustained the highest rate tried, 40,000/s, at 0.10, with a latency of 448 / 745 ms.

## A regression that was noise

The peak once fell from 119,000 writes/s at 0.079 CPU s per 1,000 to 99,700 at 0.130, in single runs of two commits on different days. Three alternating runs on one otherwise idle
machine gave 112,000, 160,000 and 188,000 at 0.063 to 0.071 for the earlier commit (2569371), and 128,000, 183,000 and 159,000 at 0.063 to 0.075 for a later one (53e842e).
