# Building the next batch while one runs

## Problem

With [batches](execution-batches.md), three shares on one partition answered 78,000 to 84,000 of 90,000 writes/s on 32 quiet cores, with 13 of them idle.
The loop was 85% busy and the executor 55%. The executor also waited while the loop delivered results, evaluated reads and built the next batch.

## Options

| Option | Outcome |
| --- | --- |
| Evaluate reads on the executor, and nothing else | Not built. It relieves the loop, but the serial path is as long |
| An executor that owns the machine and takes batches from a queue | Not built. Checkpoints, stale reads, prefetches and snapshots would all become messages |
| Build one batch ahead, with the reads that become ready (6ff4a14) | Kept. The loop still gets the machine between any two batches |
| A filter of the keys with refunds, to skip most previews | Not built. Seven executors would update it to save one loop a lookup |
| Preview in `Submit`, for 40 ms after the start of an offloaded batch (0cf3345) | Kept. Such a preview reads the store alone, as one during a batch already did. At low load the store lags by seconds, so the loop previews then |

An interrupted batch cancels the next one, and its reads return to the loop. Nothing is built ahead of a full batch, which is likely to be interrupted.

## Counterexamples

Each has a test and a mutation.

- A read finds no pending write on its key, because that write has joined a batch. The batch is canceled, and the read would miss an acknowledged write.
  So a cancellation raises each waiting read's limit to the highest position that had joined a batch when the limit was computed.
- A proposal finds an undeclared key and has no effect, while its successor is in the next batch.
- The stable position passes a proposal of the next batch, which a checkpoint then lacks.
- A snapshot includes a proposal of the next batch, which then executes twice.
- A read in a batch becomes a proposal, or its predecessor does.

4,500 simulator seeds passed.

## Measurements

**No quiet machine was available, so these runs establish neither throughput nor latency.** Each had 16 of 32 shared cores. Every answer was checked, and none was wrong.

Three sites were offered 67,500 writes/s and 77,000 reads/s. The runs are in time order. The generator's own lateness shows how starved a run was, and predicts its result better than the build does.

| Build | Answered writes/s | Mean / p99 floors | CPU s per 1,000 | Generator's mean lateness, ms | Loop's CPU over the executor's |
| --- | --- | --- | --- | --- | --- |
| New | 42,698 | 1.94 / 5.57 | 0.134 | 3.4 | 0.96 |
| Old | 67,467 | 1.16 / 1.85 | 0.126 | 0.4 | 1.34 |
| New | 15,491 | 3.09 / 10.0 | 0.186 | 57 | 1.04 |
| New | 13,793 | 3.91 / 13.1 | 0.153 | 219 | 0.98 |
| Old | 30,893 | 2.25 / 6.95 | 0.116 | 10 | 1.23 |
| New | 24,275 | 2.45 / 6.43 | 0.145 | 6.9 | 1.02 |
| New | 38,319 | 2.23 / 4.73 | 0.127 | 2.9 | 1.04 |
| Old | 41,995 | 2.17 / 4.63 | 0.120 | 2.1 | 1.25 |
| New | 44,553 | 2.08 / 4.70 | 0.123 | 1.9 | 1.10 |
| New | 58,638 | 1.91 / 4.98 | 0.117 | 1.2 | 1.20 |
| Old | 48,674 | 2.14 / 4.13 | 0.121 | 2.2 | 1.39 |
| Old | 64,381 | 1.68 / 3.66 | 0.109 | 0.9 | 1.42 |
| New | 67,533 | 1.15 / 1.68 | 0.119 | 0.5 | 1.10 |

The profiles of the runs that answered everything, in percent of all CPU:

| Part | Three sites, old | New | One share on seven sites, old | New |
| --- | --- | --- | --- | --- |
| The loop | 24.4 | 19.1 | 34.7 | 30.5 |
| Admission on it | 6.8 | 2.1 | 4.5 | 1.9 |
| Previews in `Submit` | | 4.4 | | 2.2 |
| `completeReads` | 3.0 | 0.6 | 3.1 | 2.4 |
| Reads in batches | | 1.6 | | 0.4 |
| `NotifyExecuted`, which was all serial | 4.5 | 2.0 | 1.1 | 0.3 |

So the work moves, and does not shrink. The previews account for most of the loop's gain, and the pipelining for the shorter serial path.

That pair at one share favored the old build: 1.145 / 1.39 floors at 0.283 CPU s, against 1.196 / 2.23 at 0.303, with equal medians.
Two starved pairs had 0.280 and 0.264 for the old build, and 0.262 and 0.247 for the new.

## What is left

- A read that joins a batch is answered one batch later than before.
- A saturated executor interrupts most batches, so the loop evaluates most reads again. Carrying the remainder over would need reads between the tasks.
- The store's writer and payload decoding are unchanged. The writer hashes each key twice and sorts superseded changes, and I estimate each at under 0.5% of all CPU. Most of its time is cache misses.
