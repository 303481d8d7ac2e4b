# Review of restarted transactions, and of the readers of absolute deadlines

A model that wrote none of them reviewed 36cb7f76, 71bb1d64, c0a11d53, 67321664, ab642b5d and 8ae098c6. It found no lost write, wrong answer or regression. Two defects stay open, each with an expected failure:

- With three partitions, a paused node still [gives a few pipelined carts `-NOQUORUM`](../bugs/paused-partner-node-gives-noquorum.md#what-remains).
- After an accepted step ahead, an unread hold with an absolute deadline [is refunded late by the step](../bugs/accept-time-moves-absolute-deadline.md#an-unread-hold-is-refunded-late).

## Order and effects

Nine runs on real processes had 320,000 commands and 148 faults, on three or seven sites with three or four partitions. Three moved slots, one had local reads, and one had two of three sites at 05be01f4.
The faults were pauses of one or two nodes, kills, drains, cuts, partitions, a partition's lost majority, and three sites that paused in a row.
Connections pipelined transactions, tokens, scripts with declared and undeclared keys, single writes, `GET`, `MGET` and read-only transactions. Each write appended its ID.

The checker required one effect for a result, none for a refusal, all keys or none, a matching `RESOLVE`, and no cycle among the orders of keys, connections, scripts' slots and real time. It found no violation.
A build that counted restarts had 117 in 11 faults. The checker rejected a build that reverses a hold's tasks, but not one without `recordSuccessors`, in 15 pauses. So only the router's tests cover that rule.

A wider copy of `TestRestartedTransactionsRunOnceAndInOrder` had three partitions, slot moves, unsent pieces, refusals and replies out of order. It found nothing in 40,000 seeds with 18,219 restarts.
Its first version reported 339 of 150,000 seeds. The four that were read had impossible schedules, such as an unsent request ahead of an answered one, and none remained once those were excluded.

With carts of several shapes, a pause sometimes stalls a whole connection for 2.5 s, and its commands get `-OVERLOADED` or `-NOQUORUM`. A build without the restart had such refusals too. The cause was not traced.
With three sites paused in a row, carts at a healthy site still had a few refusals and unknown outcomes on a busy machine. No run compared that with the code before 71bb1d64, and none had a hung disk for c0a11d53.

## Absolute deadlines

Both original scripts pass. Another compared a source with its import, its restore and the restore of a following backup, for strings, paged lists, counters and holds.
It ran after a step of an hour in each direction, both accepted and pending, and after an accepted step that was followed by its reverse.

No export lacked a key that the source served. The differences were the late refund above, deadlines that a pending step ahead makes later (rule S9), and absolute deadlines that a pending step back keeps open in the source.

## Changed tests

| Test | Verdict |
| --- | --- |
| `TestCommandsBehindLostPieceRunOnceTheTransactionIsAnswered` | As strict. It still compares the exact list of dispatches, its two other cases are unchanged, and it fails without the restart |
| `TestPausedPartnerNodeCausesNoNoquorumAtItsSite` and its control | Stricter, since they accept only `OK` |
| `TestStaggeredFailuresOfThreeSitesFailNoTransactionElsewhere` | The same condition, now as a plain test |
| `TestHungDiskGivesNoUnknownToWriteBesideACart` and `TestHungDiskGivesNoUnknownToWriteBehindACart` | Stricter, by one added check |
| `isLate` of the simulator | Stricter than before, and than 05be01f4, which exempted any position at or below the stable one while any proposal was suspended |
| `starved-overload` | As strict, by reading. No check or limit changed, and the depth is bounded, so the coverage check can still fail. A run with a refusal in its first 8 s has the earlier load |

In `starved-overload`, the seed still fixes the fault schedule and each session's sequence of commands, since no draw was added. The division into pipelines now depends on timing.
With `-long`, a pipeline of 4,096 commands at the starved node must still be answered in 4 s, which the product does not promise for every long pipeline.
