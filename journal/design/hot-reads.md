# Reads of hot keys

## Problem

A barrier names every proposal that a majority holds when it replies, which includes writes issued half a round
trip after the read. On a hot key the read then waits for those, about 1.7 floors. The target is 1.30 / 1.60.

## Options

1. **Run the read as a proposal** when its key has two or more pending writes (2893741, removed in b6fc2a0). It
   costs a proposal at seven replicas for each hot read. It also misses the keys of medium heat, where a read
   finds fewer than two pending writes and then meets one at the barrier.
2. **Share one proposal among the reads of a flush**, as the initial design suggested. Not built: it has the same
   gap, and reads on a pipelined connection each have their own predecessors.
3. **A ceiling** (b6fc2a0). No replica can execute above this site's own close unless the others exclude its
   stream. The barrier's replies already show their closes, so they prove that this had not happened. The read then
   ignores everything above that close, and waits exactly as long as a write would. It adds one bit to a reply.

Ring7, 7 x 5 nodes, the on-sale at scale 0.05 under `auto`, 12 s, alternating, on a 32-core machine. Mean / p99 in
floors. The second column also has the changes of `message-cadence.md`.

| Reads | Proposal (dafa9f7) | Ceiling |
| --- | --- | --- |
| All hot keys | 1.112 / 1.68, 1.107 / 1.70, 1.097 / 1.64 | 1.065 / 1.27, 1.063 / 1.26, 1.056 / 1.23 |
| The hottest key | 1.161 / 1.75, 1.165 / 1.82, 1.140 / 1.75 | 1.084 / 1.44, 1.080 / 1.39, 1.072 / 1.43 |

## Choice

The ceiling. It does not apply with early votes, which can exclude a stream on one key, or at a site that has a
delegate. Under `witness` the hottest key's reads stay at 1.8 to 1.9 floors with either option, which is also what
its writes take.

A mistake caught before the first run: a stream that has ended has its close at infinity, and a ceiling there would
ignore the whole next epoch. Such a stream gives no ceiling.
