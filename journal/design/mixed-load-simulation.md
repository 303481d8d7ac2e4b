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
| Pages of a moving slot (L1) | Both of two seeds with a resize, the first included, through the check of declared access. Without that check, none of 12 |
| Order of an `-UNKNOWN` write (L2) | One seed of 37, in which a read overtook the write. They were chosen for a resize, or for a leader and a paused partition |
| Index rows of long keys (C1) | One of six seeds, by the digests |
| Dependent reads during a resize (C2) | Not found in 12 seeds with a resize. Its crash needs two threads, and the simulator has one |
| `MGET` before the first transaction (W1) | Three of 17 seeds had a cycle. Of 37 others, five had a cycle, and one the refusal |
| Repeats of a token (W3), on 05be01f4 | Nearly every seed had another count of `PUBLISH`, and one a commit after the error of a limit |

Several fixes were reverted in one build. At least one failure of each row was attributed by its message or cycle.

## New finds

- The store slept under a `sync.Mutex` between file deletions, so simulated time stopped at a compaction. That lock is now a `timer.Mutex`. Real processes were not affected.
- After all replicas of a partition have paused, a read of several partitions can follow a write that was sent after an `-UNKNOWN`, and precede the write that got it.
  Two seeds showed it, once with `MGET` and once with `EVAL_RO`.
- After such pauses, a write with `-UNKNOWN` also took effect after a later acknowledged write of its own key, although L2's fix was in. All sites had logged epoch 8 for 1.3 s, and one issued in it.
  Another site's later write was still issued in epoch 7. Positions order by epoch first, while rule 7 compares only timestamps with the deadline. [Rule 22](../bugs/unknown-write-follows-earlier-epoch.md) fixed this and the case above.
- After such pauses under `leader`, commands can be refused for over 4 s. The planner then still compares with a cost of 1.2 s, so the pauses probably remain in the delay estimates.
  They did, [in the lead of pieces](../bugs/service-resumes-late-after-pauses.md).

Only the overwritten write has been [reproduced on real processes](../bugs/unknown-write-follows-earlier-epoch.md).
