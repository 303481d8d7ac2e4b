# Executing a booking write

## Problem

Every replica executes every write on one loop. A profile of seven nodes under the booking workload had 17.3 s in that loop and in receiving messages:

| Part | s | Cause |
| --- | --- | --- |
| Loading keys | 3.3 | A hold names each seat four times, and each use was hashed twice. Most lookups missed the processor's cache |
| Prefetching rows | 2.4 | It decoded every instruction, and stopped at 64 keys, repeats included. That was four holds of a batch of up to 64 |
| Committing rows | 1.7 | A row, a key and a value were allocated for each write, also for the expiry index, which no command reads |
| Queueing proposals on keys | 0.9 | Their inline arrays had room for one key |

The [roofline](booking-roofline.md) of the loop is 2.2 µs a write, and the aim was 5.

## Changes

`BenchmarkBookingWrites` in `internal/machine` prefetches, executes and checkpoints 300,000 writes. Its CPU time includes the store's writer and the garbage collector.
The builds ran alternately, four times each, on 32 cores with a load average of 65. So the times are inflated, and only their ratios mean anything.

| Build | CPU µs a write | Ratio of medians | Payload bytes | Allocations a write |
| --- | --- | --- | --- | --- |
| Before | 27.8, 23.4, 28.0, 24.0 | 1 | 588 | 22 |
| With a key table | 21.1, 22.2, 26.2, 22.7 | 0.87 | 220 | 19 |
| Also with the journal in slabs, and the writer's radix sort | 15.8, 16.7, 15.6, 14.0 | 0.61 | 220 | Under 1 |

**A key table.** A transaction lists its distinct keys once, after their common prefix. Instructions name keys by index, and a short value may refer to one of the
last two. A prefetch decodes only the table. In the cluster, wide-area bytes fell from 1.27 to between 0.52 and 0.60 copies of the arguments. The first of those runs
shed more writes, so its fixed traffic weighed more. A run with the table under a load average of 187 had 0.98. Single commands keep their format, since they repeat nothing.

- A token's fingerprint is a hash of the encoded instructions, so a retry after the upgrade would have been refused as another command. The origin could have
  sent the old hash, at the cost of a second encoding and 8 bytes for each write. Instead a replica computes it only when the new one does not match.
- Sharing any value would let a payload of 8 KiB write 4 MiB, while admission counts payload bytes. So only values of up to 128 bytes are shared.

**The journal in slabs.** A write appends its key and value to a slab, and replaces one slot of a hash table. A row of the expiry index takes no slot.
The loop no longer merges the writes of a key: the writer drops repeats while it sorts. Large changes are still merged, because each would rewrite a long value.
The row cache is now separate, and needs no pins.

Bare `SET`s neither gained nor lost clearly from the table and the journal: `BenchmarkFullLoad` went from 9.0, 8.3 and 8.0 CPU µs a write to 8.1, 8.5 and 7.5.

Slabs are never reused. Snapshots and transfers keep slices of them, and the garbage collector already knows when those end. A log without pointers, addressed by
offsets, would save one miss for each hit, but needs a second representation for long values. It was not built.

**Smaller changes**, which were not measured apart, because the noise exceeded them:

- A proposal's keys and queue pointers come from slabs, and a key's queue has seven inline elements.
- A proposal is prefetched once in a step, and only if the heads of its queues can execute. My first version prefetched it once in its life, which is too early for one that waits behind an undecided proposal.
- Archiving prefetches its proposals, a sweep allocates no map, and the decoder has a fast path for one-byte integers.

## What gained nothing

Hashing a table's keys was 1.5% of the loop, and I blamed loads that wait for the two stores of prefix and suffix. With the hashing in a second pass,
the median of 480 short runs of a hold went from 2.80 to 2.72 µs, and the minimum from 1.61 to 1.65. It stayed because the code is simpler.

## What is left

[execution-batches.md](execution-batches.md) continues from here.

**The aim is missed.** At one share the loop took 17 and 19 µs a write in two runs, at load averages of 23 and 29, and the release about 26 in one run between them.
That includes the changes to tokens and reads. The loop is 48% of a node's CPU time in both builds. I first blamed the loaded machine, but a node's total was about the same on a quiet one.
The roofline is too low for these machines: it allows 1.4 µs for cold lines and execution, which take 9. The profile is flat. With one share on a single show, at 18 µs:

| Part of the loop | Share |
| --- | --- |
| Execution | 31% |
| Prefetching for it | 19% |
| Flushes, with checkpoints and the archive | 16% |
| Starting operations | 10% |
| Reads | 8% |
| Key queues | 8% |

Executing different slots on different cores was not built. It divides only the first two rows, so four cores would shorten the loop by at most 37%. It adds a wake-up of
20 to 30 µs for each core and step, while the main target is total CPU, and it does nothing for a single show. More partitions divide the whole loop.
With 52,500 writes/s offered to seven nodes on 16 shared cores, one run each:

| `--partitions` | Answered writes/s | CPU s per 1,000 | Load average |
| --- | --- | --- | --- |
| 1 | 30,931 | 0.304 | 53 |
| 3 | 52,491 | 0.235 | 42 |

Two shares on a single show would need more than the whole loop, and were not run.

Smaller gains remain: keeping the decoded table from the prefetch (3%), and timestamps inside long key queues, whose search loads a proposal at each probe (2%).
A transaction of 100,000 `INCR`s took 11 to 14 ms to execute on the same loaded machine.
