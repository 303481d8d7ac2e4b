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

## Which check finds which row

The table above is from earlier commits. This one is from 6a857616, unless it says "earlier". Any change to a node shifts the schedules, and so the seeds.

| Row | Reverted alone | Check | Seeds that fail |
| --- | --- | --- | --- |
| L1 | Mutation "a write of a page does not declare its slot" | Mixed load, by declared access | 1 and 14, of those two |
| L2 | Rule 7's margin, final timestamp, majority's clock and wait of reads. Rule 22 stayed | Mixed load, order after `-UNKNOWN` | 24 and 28, of 8, 24, 28 and 36. Earlier, 5 of the 12 from 4 to 48 |
| L2 | The same without the final timestamp | The same | Earlier, 28 of the same four |
| L2 | The final timestamp, and the [caps of a piece's lead](../bugs/service-resumes-late-after-pauses.md), which 05be01f4 lacks too | The same | 32, of 32, 36, 48 and 68. With the caps, earlier, **none** of eight by that check |
| L4 | Mutation "a replay ignores the logged inputs" | Backups under the mixed load | 1 and 2, of 1 to 4 |
| C1 | Mutation "a large change that replaced a deletion is an insertion" | Mixed load, digests | 3 and 6, of 1, 3 and 6 |
| C2 | See above | Mixed load, order on a connection | Earlier, 14 |
| C3 | See above | `test/cost` | Earlier, three requests |
| W1 | See above | Mixed load, strict serializability | Earlier, 1. The narrower mutation "a read starts before all its watches" is **not found** by 1, 2, 3, 5 or 6 |
| W3 | The record of a single command's limit error | Mixed load, replies to one token | 5, of 1, 2, 3, 5 and 6. The limit of a transaction's inputs was not reverted, and the load does not approach it |
| S2 | See above | Permissions in every form | Earlier, the default seeds. **No** generic check has a second user's token |

CI runs only seed 1 of the mixed load, so for L2, C1, C2 and W3 it relies on their own tests.

## Attempts near their deadlines

The check of `-UNKNOWN` existed, but the load rarely gave it a case. A router starts no command in the last 1.2 s, so only a second attempt is late. It must come from a site that is further from the reader than the reader's majority is.
On a hot key the read probably waits for other writes anyway. Every fourth seed therefore has a distant site, new keys, scripts that list only some of their keys, and a read at every node after `-UNKNOWN`. The other seeds are unchanged.

| Faults, with L2 reverted | Seeds that found it |
| --- | --- |
| Pauses of a partition or its majority, and outbound delays, of 2 to 4 s, in five variants of the load | 2 of 60 |
| An inbound cut of the distant site, or a pause of the majority, of 1.5 to 3.6 s | 0 of 8. Few attempts of that site started late |
| Several kinds of fault for 1 to 2.4 s, with a site 100 to 300 ms further away | 0 of 16 |
| Mostly pauses of a whole partition for 1.2 to 2 s, with a site 200 or 300 ms further away | 5 of 12 |

So the plan was tuned on the reverted build, although no check knows the trigger. Pairing each new key with a hot one of its slot found nothing in 16 of the first row's seeds.
Of the 24 seeds from 4 to 96 without a revert, one [resumed service late](../bugs/service-resumes-late-after-pauses.md#what-remains).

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

## New seeds

At 8f7c85cb, 513 of the seeds 3001 to 3514 passed. Seed 3096 had [one late refusal](../bugs/service-resumes-late-after-pauses.md#what-remains), and none had a wrong answer.
That commit had a change of the window of pieces that was then undone, so more seeds have such refusals now.
