# Measured costs and credits

## Problem

A connection guessed what its commands would cost: from a table of recent value sizes, from a flag for commands that copy a value, and from the steps of a script's last run.
The dry run assumed 128 KiB for each value under a token, which made a Lua hold with three keys cost about a hundred units. Each guess had a known issue, and a collection command has no guess at all.

## Options

| Option | Verdict |
| --- | --- |
| Only charge afterwards | Not enough. The first cost arrives a round trip after the first 2,048 units were proposed, and a proposal cannot be refused |
| Reserve the worst case | Not built. At about 5 ms for a script, a partition could have 200 in flight, and the target needs 4,000 |
| A cost limit in each proposal, and a retry with a higher one | Not built. It is the only hard bound. But it changes execution, and a chain of `RENAME`s would learn one cost in each round trip |
| Each command family reports its work | Not built. A family that forgets is free |
| The replica measures time and bytes; small initial credits (chosen) | It needs nothing from a command |

An operation has a *cost class*, a hash of its command or script. Plain reads, `SET`, counters and native holds have none, and take no clock reading.
Admission reserves the mean time of the class, which covers pools of unpipelined connections. The reply carries the actual cost to the connection, also from another node.
The connection must be the one to wait: at the partition a command is refused after 1 s.

Measured time includes preemption. So a sample counts as at most 16 times its class's mean, and one reply removes at most an eighth of the credits.

The table of stored lengths and the dry run's charges stay. They are the receiver's own data, and they bound the first round trip. So does the estimate of a connection's reply sizes, which bounds its memory.

## Results

Three sites with two nodes each on six cores of a busy machine, a floor of 68 ms, one run each. The values have 1 MB, and were written at another site. The third column of each pair is the slowest `INCR` at another site meanwhile.

| One pipeline | Before: time | Errors | Other site | After: time | Errors | Other site |
| --- | --- | --- | --- | --- | --- | --- |
| 1,500 `RESOLVE`s after short replies | 2.6 s | 356 `-UNKNOWN` | 2.2 s | 8.6 s | 0 | 0.65 s |
| 600 scripts at the step limit, after a short run | 2.5 s | 0 | 2.4 s | 5.9 s | 6 `-OVERLOADED` | 0.22 s |
| 2,000 chained `RENAME`s | 0.9 s | 0 | `-OVERLOADED` | 7.3 s | 0 | 0.56 s |
| 400 `APPEND`s | 1.7 s | 0 | 0.08 s | 2.0 s | 0 | 0.07 s |
| 1,000 `GET`s after short replies | 2.5 s | 0 | 0.17 s | 3.3 s | 0 | 0.16 s |
| 1,000 `EXPIRE`s of absent keys | 0.09 s | 0 | 0.07 s | 0.18 s | 0 | 0.07 s |
| 5,000 short scripts | 0.19 s | 0 | 0.06 s | 0.27 s | 0 | 0.07 s |

The last two rows are the price: a first burst takes one more round trip.

Lua holds with a token and four keys, at 7,000 a second on ring7, had a p99 of 254, 239 and 228 ms before, and 173, 176 and 184 ms after, in alternating runs of 6 s. At 2,800 a second both had 167 ms.

My first version measured only time. A `RENAME` copies 1 MB quickly and the store pays later, so 155 of them were refused for the store's backlog. The bytes that an execution adds to the journal now count too.

## Cheap commands were overcharged

In the node simulator, a pipeline of 40,000 `EXPIRE`s took 1.4 times as long as one of `SET`s with the same execution time. The growth of the credits explains only 1.2.
Admission added the measured time to `GetCost`, which already covers one unit. And each reply cost at least one credit unit of 24 µs, more than the execution.
The simulator magnifies that rounding, since it reports 18 µs as 0, 0 and 54. The credits settled at 6,160, below the 8,192 requests that a connection may have in flight.

| Change | Ratio |
| --- | --- |
| None; 5 seeds, and 10 below | 1.33 to 1.43 |
| Admission counts the first unit once | 1.28 to 1.40 |
| That, and samples below one unit enter the mean; dropped | 1.29 to 1.40 |
| That, and the credits grow with the count at the last submission; dropped | 1.25 to 1.44 |
| That, and a credit unit of 6 µs | 1.15 to 1.25 |

The credits still cover 200 ms or 32 MiB. The gain on real processes was not measured.

## What remains

- The [sampling before the proposal](../bugs/burst-of-long-scripts-stalls-partition.md) sees only the rows in memory, and no transaction across partitions.
- Without the table of reply sizes, most of a pipeline of long reads got `-OVERLOADED` after short replies. A [review](../reviews/flow-control.md) restored it for reads.
