# The peak of one partition, and the CPU outside storage

## Problem

A partition carried 90,000 booking writes/s, against a target of 120,000, and refused commands while its loop used half a core.
Replication, the front end and the scheduler took half of a node's CPU.

## Method

| Name | Conditions |
| --- | --- |
| Quiet | Seven nodes and the generator on 32 virtual cores of an AMD EPYC. Holds were sent as `MULTI` over 32 connections a site, with 2.7 reads a write. Three alternating runs of each build |
| Mixed | Two builds in one cluster at alternate sites, then swapped, at 15,000 or 21,000 writes/s on seven cores of a busy Xeon. At most 0.6% of the time was stolen. One pair has about 1% of noise |
| Rotated | One quiet cluster changed between variants every 230 ms, and summed its times for each. Latencies are those inside the partition |

**All runs took 17 to 22 s, with holds of 4 to 8 s,** so they have sweeps, but no eviction or token expiry.

## What limited the peak

At 120,000 writes/s the executor was busy for 61 to 75% of the time, and its batches filled their 20 ms. It waited for the loop in the rest:

| Wait | Change (ecaf3344) |
| --- | --- |
| A checkpoint was due after each such batch. The next one then followed the replies, the checkpoint, the step's messages and its own construction | The checkpoint omits the ended batch, and the next one starts right after it |
| Nothing was built ahead of a full batch, and an interrupted one returned its tasks to their queues | Batches have 1,024 proposals instead of 4,096, and the next is built unless one was interrupted lately |
| Each proposal of the sweep was a call that needed the state machine | It has its own queue |

So neither thread looked saturated, although one of them was always waited for. An execution trace also showed the executor and the store's writer
handing the row table's mutex to each other.

| Quiet, 120,000 offered | Before | After |
| --- | --- | --- |
| Executor busy | 61 to 75% | 72 to 88% |
| Interrupted batches a second | 1 to 21 | 0 to 1 |
| Answered writes/s | 82,000; 96,000; 96,000 | 96,000; 112,000; 101,000 |

The first run waited 31 s for the host's processors, and the others at most 5 s.

## Latency near the peak

The frontier moves in steps of 5 ms, which release hundreds of proposals at once, and a client's write waited for their whole batch.
Six in seven of them have no local client. Those now yield to the others beyond a quota, unless they conflict (337cf739, 52b4523e). Means of three rotated runs on the new store, in ms:

| Variant | 90,000 writes/s | 120,000 |
| --- | --- | --- |
| Position order | 135.0 | 141.4 |
| A quota of 256 | 134.6 | 139.4 |
| 128 | 134.0 | 139.9 |
| 64, and small batches stay on the executor (chosen) | 133.9 | 138.1 |

Keeping small batches on the executor costs 0.3 ms by itself at one share.

The mean floor is 124 ms. A client saw about 20 ms more than these figures at 120,000. My reading is that replies leave a connection in order, and each connection has a
write on the hot show every 37 ms, which delays those behind it. That was not measured apart.

## Result

Quiet runs of 17 s, of which the last 7 s count. fde0b87a also has the new store, which gives most of the gain in CPU. No target is met.

| Case | Target | Release 482090b | fde0b87a |
| --- | --- | --- | --- |
| One share: CPU s per 1,000 writes | 0.55 of the release | 0.256; 0.226; 0.233 | 0.189; 0.198; 0.197, or 0.85 |
| One share: floors | | 1.09 / 1.34 to 1.36 | 1.09 / 1.35 |
| 120,000 offered: answered writes/s | All | 80,000; 92,000; 88,000 | 120,000; 118,000; 120,000 |
| The same: floors | 1.15 / 1.5 | 2.08 / 5.0; 2.59 / 7.3; 2.03 / 7.0 | 1.29 / 1.61; 1.52 / 2.37; 1.44 / 2.26 |
| The same: commands refused in all 17 s | None | 31%; 16%; 24% | 0.06%; 1.1%; 0.3% |
| 90,000 on one show: floors | 1.25 / 1.5 | 1.64 / 4.6; 1.33 / 1.60; 1.33 / 1.62 | 1.30 / 1.51; 1.31 / 1.56; 1.30 / 1.52 |

The runs waited 42, 5 and 42 s for the host's processors with the release, and 5, 30 and 4 s with fde0b87a, of about 900 CPU s each.
The rotated runs had given 1.27 to 1.29 / 1.60 to 1.67 at 120,000. I do not know why two of these three were worse.

## CPU

| Change | Mixed, share of a node's CPU |
| --- | --- |
| The origin computes a token's fingerprint, and sends it in 9 bytes. A group of commands looks up the token bound once (4f8f735b) | `storeToken` fell from 2.6 to 1.1%, and the origin's part rose by 0.3 |
| A proposal is encoded once. Messages, log records and the archive copy or keep its frame (1e47b134) | A flush fell from 7.3 to 6.8% |
| The inbox prefetches its next element | 0.29 to 0.14%, in a disturbed run |
| Whole objects are prefetched, payloads are decoded in place, and the batch is padded against false sharing | Not measured by themselves |

## What failed

| Attempt | Result |
| --- | --- |
| A saturated fiber keeps its thread, and waits on a futex (ac9ab664, removed in 2bce8558) | The loop changed its thread 370 times a second, so I expected a large gain. Rotated, at 90,000: 2% of execution, 4% of the loop, and no latency. Spinning before the wait added nothing |
| Each node pinned to one core | 2% at 12,600 writes/s, in one run |
| Offloading only from 400 proposals, and waking workers at twice the work | 9% less CPU at 90,000, but 1.6 ms more latency, and nothing at one share |
| Polling every 1 or 2 ms | Mixed: 0.95 and 0.94 at half a share. Rotated: no gain at three shares, and 0.7 ms more latency |
| Varints with an inlined short path, and an encoder without a loop | Nothing: decoding messages took 5.2 and 5.3% |
| Profile-guided optimization, a third time | 0.995, and a build of 5 CPU minutes |
| `GOGC=400` | Quiet: inside the range of the default. The collector is about 1.4% of the CPU |
| Groups of 6 commands instead of 16; batches of 256 | Nothing; 3% more time in the loop and the executor |
| Cloning a received frame instead of clearing and filling it | Nothing, in a disturbed run |

In its first 10 s, the disturbed run refused most commands, and answered 2,800 with `-NOQUORUM` or `-UNKNOWN`. The machine had a load average of about 40, and 2% of stolen time.
Its logs were not kept, so the cause is unknown. Five later runs at that rate had no error.

## What is left

The profile outside storage is flat: no function of the front end or the loop has 0.5% to itself. At one share on the quiet machine the loop takes 7.3 µs a write
apart from execution, and 4.4 at four shares, so flushes and messages have a fixed cost of about 0.12 of a core. Dry runs take 2%, and still have three paths.
A read costs about as much as one execution of a write, in four objects that have left the cache when its barrier returns.

With pools of unpipelined connections, `sendto` took 18% of the CPU, half of it for the client's receive path on loopback, and `recvfrom` and `epoll_pwait` 6%. Nothing was changed there.

The executor takes 6.1 to 6.5 µs a write, so one thread ends at about 150,000 writes/s. Decoding and row lookups are 40% of that. A thread that
does them ahead would raise the peak, for more CPU in all. It was not built.

## The priority was removed

Executing first the proposals that a client waits for (337cf739 and 52b4523e) gained 3 ms at 120,000 writes/s, but harmed a slow replica.
`TestSlowestSiteCommitsDuringABulkLoadElsewhere` failed in 7 of 10 seeds with it, and in none of 10 without. The slow site's slowest write took 2.2 s. The mechanism was not traced.
The figures above include the priority. Shorter batches (ecaf3344) had already raised that write from 1.2 to 1.4 s to 1.4 to 1.6 s, and one seed of six failed at two commits in between.
