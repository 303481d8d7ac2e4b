# The wrong time of one partition ended keys of another

**Found by** a model that tested the clients, except the slot move, which a model found by reading.

In each case most nodes of one partition had rebooted with clocks two hours ahead, as in [row L5](reboot-with-wrong-clocks-repeats-token.md). The keys were written afterwards, in a partition with right clocks.
The common cause is that a time crossed partitions without proof that their cluster times agree. That proof needs the receiver's upper end.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The first transactions across both partitions removed up to 15 of 120 holds of 600 s, whose seats were granted again | The first piece steps the healthy protocol clock, which discards the samples (T3). Later pieces had no upper end, so the transaction took the partner's interval and saw no conflict. With an open interval it took that upper end as its lower end | Every piece waits for an upper end, and the transaction takes the lowest lower end |
| `RENAME` into the later partition replied `OK`, and the key was gone. In the other direction its `TTL` grew by two hours | The deadline was copied, and `RENAME` does not need the upper end, so rule S10 did not refuse it | It is refused under conflicting times, if the key has a deadline and changes its slot |
| `KEYS` omitted live holds | It applied the latest tombstone of any partition to all | A partition ignores a tombstone beyond its upper end |
| None seen: a batch of slots could start to move to the later partition | The check of rule S5 passed if an upper end was unknown | The batch is repeated until both are known |

The first two rows change execution, and belong to cluster version 2.

| Option, by reasoning | Gap |
| --- | --- |
| Only take the lowest lower end | Without an upper end no conflict is proven, so a tombstone of the later partition still raises the interval |
| Treat a missing upper end with an earlier lower end as a conflict | One suspended site would then show a part of an expired cart, and refuse absolute deadlines |
| Convert the deadline in `RENAME` by the difference of the intervals | Its error is their widths, and `accept-time` later moves one of the two times |

**Cost.** After a node discards its samples, its transactions across partitions wait for new ones, as those with a token already did. While a participant's interval is open, a transaction judges all its keys by that lower end,
and rule T14 refuses its `TTL` and `TIME` as it does within that partition.
After a reboot of four of five sites, two with wrong clocks, the first `MSET` across partitions got `-NOQUORUM` in 2 of 7 runs on a busy machine. Without the fix it succeeded in 5 of 5, twice after about 1 s.

**Other paths, by reading.** A tombstone turns an `MGET` or `EXISTS` into a transaction. Tokens, scripts, streams and `WATCH` need the upper end, so they are refused. Refunds stay in one slot, and `DBSIZE` judges no deadline.
An export judges each range by the node that sends it, and an import stores a key even if its own clock counts it as expired.

**Tests.** `nodesim/partner_time_test.go`, `command/piece_time_test.go` and `migrator.TestClusterTimesAreComparedOnlyWithUpperEnds`.

## An open interval that contains the wrong time

A conflict is not proven if one partition's interval is open and contains the wrong time of another. A model that reviewed the fix reproduced that on real processes.
Four of five sites returned from a reboot, with two clocks of the first partition and three of the second two hours ahead. Holds of 600 s had been placed in the first before the reboot.
With two wrong clocks in each partition, or with the fifth site up, no hold ended.

The nodes see the same samples if the later time is the right one, and the first partition has only a minority of wrong clocks. The tombstone must then apply, or a command shows a part of an expired cart.
So only a refusal is right in both cases. Each fix applies while two lower ends are over 2 s apart.

| Symptom | Fix | Test |
| --- | --- | --- |
| `RENAME` into the later partition replied `OK`, and the key was gone | A key with a deadline does not change its slot | `TestRenameFromOpenIntervalNeedsCloseLowerEnds` |
| `MSETNX` with a key that had just expired in the later partition replaced a hold | No tombstone raises the lower end. The transaction is refused if one would have expired a key | `TestTombstoneOfLaterPartitionEndsNoHoldInOpenInterval` |
| `KEYS` omitted all holds | A partition applies its own tombstones, and refuses if another's would expire a further key | `TestKeysListsHoldsInOpenIntervalWhileAnotherPartitionIsAhead` |
| The check of rule S5 let slots move. No move was run in that state | No batch starts, in either direction | `TestSlotsDoNotMoveFromOpenIntervalToLaterClusterTime` |

The two tests on whole nodes had expected the hold in the first reply, which is wrong if the later time is the right one. They now require the refusal, and the hold once the tombstone is cleared.

**Cost.** These refusals also occur if a minority of clocks that are behind keeps only one interval open, which rule T1 tolerates. A resize then waits until the clocks are repaired or the other nodes run.
A transaction or `KEYS` is refused only while it names both a key with such a tombstone, which normally lasts 3 s, and a key with an earlier deadline. Each loaded key costs one more comparison.

The script `mget_sees_partly_expired_cart` of row W1 has such a node: it reboots 5 s behind while one of its links is cut. In two runs, 30 and 26 of its 40 `MGET`s were refused, and none showed half of a cart.
It needs 20 answers, so it now ends without a verdict; its variant `TRIGGER=step` passes. The fix stays, since the old bug ended holds early.
Expiring only a key whose deadline equals the tombstone would answer these reads, but that key's own tombstone would then carry the wrong time into its partition. It was not built.
`TestExpiredCartIsReadAtNodeWithLateClockAndCutLink` is expected to fail.

## What remains

The fixes of transactions change execution, so they need cluster version 2.
