# Executing in batches, beside the loop

## Problem

A partition's loop took about 18 µs for a booking write, half of it for execution and its prefetching ([booking-execution.md](booking-execution.md)). That caps a
partition near 55,000 writes/s, and three shares need 90,000.

All figures here are from 32 shared cores at load averages of 20 to 330. Single runs show a direction, not a size.

## The review before it

| Check | Result |
| --- | --- |
| Reading `command`, `machine`, `rowtable` and the execution order | One fault: the version check saw only the stamp, so a replica would skip a later release's write instead of stopping |
| 450,000 random proposals, reordered among checkpoints, prefetches and three cache sizes, against a map | No difference. 18,000 of them are now a test |
| 411,623 random payloads of 358d835, against that release's executor | Equal replies and rows |

## One mechanism for delays

Time slices, prefetches, a full journal and global proposals each had state, and an event that offered the delayed proposals again. Now a proposal stays in one heap,
ordered by position, until it executes. A delay is only a condition: skip this candidate, or stop at it. An unordered list would be simpler, but a full journal admits one
proposal for each pass, which is quadratic.

## Where execution runs

| Option | Outcome |
| --- | --- |
| An executor that owns the machine, with a queue of writes, reads and checkpoints | Not built. Each read's order in its session, its slot claims and its conversion to a proposal would become asynchronous |
| A mutex around the machine | Not built. A contended mutex parks a thread, which costs as much as five executions |
| One overlay for each group of slots, in parallel | Not built. Sweeps span slots, a single show gains nothing, and the loop saturates before one executor does |
| The loop lends the machine to a second fiber for one batch | Kept. A batch below 96 proposals runs on the loop, so low load pays no hand-off |

A proposal leaves its keys' queues when it joins a batch, so a chain on one hot key is prefetched together. A batch ends early at a timeout, a full journal or an undeclared key,
and the rest returns to the queues, as after a snapshot.

Reads, checkpoints and building the batch remained serial, until [pipelining](pipelined-batches.md). Four mistakes made the two fibers take turns at first:

- Admission waited for the machine, to preview its writes. A preview is only a hint, so during a batch it now reads the store alone.
- Replies were delivered before the next batch started. They now follow it. A third fiber (f5d60f7) took another 10% off the loop.
  1b4e3ca reverts it, since the router has since got its own, which also prefetches and shares one lock.
- A batch was cut after 5 ms, as on the loop. A saturated step takes longer, so the executor was idle half of the time with work left, and admission took that for overload.
- With evicted rows, each proposal that arrived during a batch had its keys checked afterwards. That check was 15% of the loop on separate machines, and now runs during the batch.

I had guessed that the scheduler did not wake a thread. Counters showed a wait of only 0.1 to 0.2 ms for one.

Three sites on 16 cores were offered 90,000 writes/s and 102,000 reads/s. A replica then has 2.3 times the client writes of one among seven.

| Build | Answered writes/s | CPU s per 1,000 | Load average | Loop busy | Executor busy |
| --- | --- | --- | --- | --- | --- |
| Batches cut after 5 ms | 63,427; 64,407 | 0.126; 0.124 | 21; 34 | 68 to 83% | 39 to 48% |
| After 20 ms, and the loop resumes first | 81,010 | 0.114 | 43 | 78 to 88% | 48 to 60% |
| The same, later | 68,141 | 0.114 | 75 | | |
| With the third fiber | 76,299; 65,188; 39,355 | 0.112; 0.110; 0.130 | 92; 160; 78 | | |

The run at 39,355 also had the late decoding below. Its nodes used only 5 cores, and I did not find out why.

## The cost of a write

`BenchmarkBookingWrites` had no expiring hold, although sweeps were a quarter of execution. It now has them. Each pair ran alternately. The CPU time includes the store's writer.

| Change | Before, CPU µs | After | Median step before, µs a write | After |
| --- | --- | --- | --- | --- |
| Decode and hash once; look up a group's rows under one lock | 17.2, 15.6, 17.2 | 13.5, 13.8, 16.0 | 14.5, 7.4, 7.9 | 6.5, 6.4, 6.9 |
| The journal's index holds change numbers, which a watermark frees; slabs are reused | 15.3, 15.7, 15.5 | 11.1, 15.5, 14.2 | 6.3, 8.1, 9.4 | 4.9, 9.8, 7.2 |
| Instructions decoded late, into one buffer (dropped) | 11.3, 12.1, 11.9 | 12.9, 13.8, 12.3 | 5.2, 5.3, 14.3 | 6.0, 7.4, 10.9 |

The last was meant for a node, whose caches are colder than the benchmark's. Decoding was 32% of execution there with and without it.
Skipping the reply at the other replicas saves little, because a hold's token stores it at all of them.

## What is left

**Three shares are missed.** Seven nodes on 32 quiet cores answered 48,000 to 53,000 of 90,000 writes/s at 169df71, and 62,000, 78,000 and 84,000 at ccc660b, at 1.62 to 1.86 floors.
Two shares on one show were all answered at 169df71, at 1.25 / 1.52.

Execution takes 5.5 to 6.5 µs a write in a cluster, against 9 before and a [roofline](booking-roofline.md) of 1.4. Decoding and the row lookups take 22 to 32% each.

- A hold that expires within a few checkpoints of its write is invisible to a preview during a batch, and costs a second proposal.
- One slow batch delays every read of the partition, by up to 20 ms.
- A few very large proposals do not reach 96, and still run on the loop.
