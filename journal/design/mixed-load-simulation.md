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

| Fix that was reverted | First version of the load | All generated checks, with the runs of reads |
| --- | --- | --- |
| Pages of a moving slot (L1) | Both of two seeds with a resize, the first included, through the check of declared access. Without that check, none of 12 | Found by seed 1, through declared access |
| Order of an `-UNKNOWN` write (L2) | One seed of 37, in which a read overtook the write. They were chosen for a resize, or for a leader and a paused partition | **Not found** by 12 seeds with a paused partition, or by 1,000 of `TestRandomFaultsWithDeadlines`. The origin's check of its own proposals and the read's two checks were reverted, but not rule 22 |
| Logged inputs in a salvage (L4) | See [the backup check](backup-check.md) | Found by seed 1 of the backups, not by seed 3 |
| Index rows of long keys (C1) | One of six seeds, by the digests | Seeds 1, 3 and 6 of six fail the check of the digests |
| Dependent reads during a resize (C2) | Not found in 12 seeds with a resize. Its crash needs two threads, and the simulator has one | Found by seed 14, one of 15 with a resize and runs of reads: an `MGET` saw its connection's later `INCR`. **Seed 1 passes** |
| Limit on the matching of a script's keys (C3) | | Found by three requests of `test/cost` |
| `MGET` before the first transaction (W1) | Three of 17 seeds had a cycle. Of 37 others, five had a cycle, and one the refusal | Found by seed 1, with no read watched at any time, which is a wider fault than the original |
| Repeats of a token (W3) | On 05be01f4, nearly every seed had another count of `PUBLISH`, and one a commit after the error of a limit | The count of `PUBLISH` is found by seed 1. The limits were not reverted |
| Channels in `onetrip_exec`, in general, and of `SPUBLISH` (S2) | | Each of the three is found by the default seeds of `TestEveryCommandNeedsTheSamePermissionsInEveryForm`. It has no subscription and no second user's token |
| Permissions after a wait; the cursor `+` (W11) | | `TestEveryBlockingCommandIsAlikeAfterItsWait` finds the first by default, and the second only with more seeds (`-form-seeds 12`) |
| Deferred writes and merged reads of [long chains](../bugs/chained-reads-are-refused.md) | | **Not found** by three seeds with runs of up to 48 reads. That bug needed about 200 pairs |

For the first version, several fixes were reverted in one build, and at least one failure of each row was attributed by its message or cycle. For the last column each was reverted alone.

## Runs of reads

The first version used 12 slots, so a resize rarely moved one under a pipelined read. Two thirds of the seeds now add pipelines of overlapping `MGET`s and then `INCR`s on 512 further slots. The other seeds are unchanged.
Seed 3, with runs of up to 48, deferred 333 writes behind a long chain. Two seeds without runs deferred one each. Seed 1 has runs of up to 12, and deferred one.

The revert of C2 lets `completeRead` answer a derived task outside the lock, as the original code did. With only the calls of `routeTaskAgain` reverted, two of six seeds panic instead.
A build overlay does not reach the probe of `test/cost`: with one, and then with the same edit in the same tree, the test passed. It failed in a fresh copy. Probably the coverage tool read the original file, and the build cache kept that result.

## New finds

- The store slept under a `sync.Mutex` between file deletions, so simulated time stopped at a compaction. That lock is now a `timer.Mutex`. Real processes were not affected.
- After all replicas of a partition have paused, a read of several partitions can follow a write that was sent after an `-UNKNOWN`, and precede the write that got it.
  Two seeds showed it, once with `MGET` and once with `EVAL_RO`.
- After such pauses, a write with `-UNKNOWN` also took effect after a later acknowledged write of its own key, although L2's fix was in. All sites had logged epoch 8 for 1.3 s, and one issued in it.
  Another site's later write was still issued in epoch 7. Positions order by epoch first, while rule 7 compares only timestamps with the deadline. [Rule 22](../bugs/unknown-write-follows-earlier-epoch.md) fixed this and the case above.
- After such pauses under `leader`, commands can be refused for over 4 s. The planner then still compares with a cost of 1.2 s, so the pauses probably remain in the delay estimates.
  They did, [in the lead of pieces](../bugs/service-resumes-late-after-pauses.md).

Only the overwritten write has been [reproduced on real processes](../bugs/unknown-write-follows-earlier-epoch.md).
