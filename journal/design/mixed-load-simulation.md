# All features and faults in one simulation

**Problem.** Most bugs of the fourth release needed two features and a fault: a slot move with a small cache, a pipeline with a resize, a token with a limit.
The node simulator had only the booking flow, and one scenario for each known trigger. [The manual](../../docs/testing.md#mixed-load) describes the result.

## The checker

A search for a serial order does not scale to 10,000 operations with transactions. So every write increments a version and replies with it: `INCR`, `APPEND`, `RPUSH`, `HINCRBY`, `ZINCRBY`, `XADD`, `BITFIELD`, or `SADD` with `SCARD`.
The order of each object is then known, and the history is strictly serializable if the graph of versions and real time has no cycle. `RESOLVE` gives the version of a write with a token and no final reply.
One without a token is an anonymous version, so its atomicity across keys is not checked. Deletions, renames and wrong types have no model: only token repeats and digests check them.
There is no `WATCH`, `STALEGET`, listing, consumer group, wipe or node removal.

## What it finds

The first version had one fixed mix. In 15 seeds on 05be01f4 it showed wrong token repeats, reordered messages and differing replicas, but no anomaly of `MGET`: each run had its first transaction at once.
Each seed now draws its proportions, and a third have no transaction across slots for 10 s.

| Fix that was reverted | Result |
| --- | --- |
| Pages of a moving slot (L1) | Both of two seeds with a resize, the first included, through the check of declared access. Without that check, none of about 12 |
| Order of an `-UNKNOWN` write (L2) | One seed of about 45, in which a read overtook the write. Most of them were chosen for a resize, or for a leader and a paused partition |
| Index rows of long keys (C1) | One of six seeds, by the digests |
| Dependent reads during a resize (C2) | Not found in about 20 seeds with a resize. Its crash needs two threads, and the simulator has one |
| `MGET` before the first transaction (W1) | Three of 17 seeds had a cycle. One of about 45 others had the refusal |
| Repeats of a token (W3), on 05be01f4 | Nearly every seed had another count of `PUBLISH`, and one a commit after the error of a limit |

L2, C2 and W1 were reverted together, as were L1 and C1. Each failure was attributed by its message or cycle.

## New finds

- The store slept under a `sync.Mutex` between file deletions, so simulated time stopped at a compaction. That lock is now a `timer.Mutex`. Real processes were not affected.
- After all replicas of a partition have paused, a read of several partitions can follow a write that was sent after an `-UNKNOWN`, and precede the write that got it.
  Two seeds showed it, once with `MGET` and once with `EVAL_RO`. The cause was not traced. `TestReadOfSeveralPartitionsFollowsUnknownWrite` is expected to fail in some seeds.
- After such pauses under `leader`, commands can be refused for over 4 s. The planner then still compares with a cost of 1.2 s, so the pauses probably remain in the delay estimates.
  `TestServiceResumesAfterPausesOfAWholePartition` is expected to fail in some seeds. The mixed scenario keeps that check, and its first seed has no such pause.

Neither of the last two has been reproduced on real processes.
