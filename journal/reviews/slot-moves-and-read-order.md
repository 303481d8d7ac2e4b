# Review of the fixes of slot moves and of the order of reads

A model that had not written them tested the fixes of rows L1, C2, C4, C6, W1 and W2 for about 20 minutes, on four cores.
They are commits c6c1fb62, e43d89cb, 6231a20e, 5e3225c0, 28d88a65, fa8b51f6 and 45ef877b, and the adoption of slots in 2d5f19d9.
It saw no lost write, and no wrong answer that 05be01f4 lacks.

## Finds

| Find | Cause | State |
| --- | --- | --- |
| [One expired key got pipelined `MGET`s refused](../bugs/tombstone-made-reads-transactions.md) | 6231a20e | Fixed from cluster version 2 on |
| [Listings between writes stall a shared connection](../bugs/listings-stall-shared-connection.md) | 5e3225c0 | Open |
| A test was deleted | 2d5f19d9 | Restored |

A read that becomes a transaction for another reason still has a transaction's limits. An `EXISTS` of 6,000 keys of 3,900 bytes gets `-ERR` before a pipelined `SET` of one of them,
or an `EXPIREAT` of any key. 05be01f4 answered both in a cluster without transactions. The client reference now names those limits.

## What was tried

| Test | Result |
| --- | --- |
| The 12 original scripts, and that of the adoption, once each | All pass |
| 600 hashes of 1,200 fields under a cache of 2 MiB. `HINCRBY`, slot-wide scripts and `RENAME` ran while their slots moved, and two of three sites were paused repeatedly. Every reply and every site's final values were checked | With one new and two old binaries, 180,762 commands; with new ones and `advance-close`, 257,019. No error or wrong value, and `verify` agreed |
| The recorder on three sites of two nodes, three of the six upgraded under load, for 130 s of moves, pauses, scheme switches and isolation | 168,818 attempts. One message out of order, as at 05be01f4, and the lead below |
| The recorder on new binaries with the first find's fix and local reads, for 130 s of moves, kills, pauses and a partition without a majority | No violated check |
| Pipelines of up to 10,000 commands with `EXPIREAT`, on one slot and on many, against 05be01f4 | No error, and equal times |
| `MGET` of 4 MiB with deadlines, through another node of the site | Answered; one more value gets the documented error |

Lead: in the mixed run, 49 commands that the recorder expected to succeed got `-NOQUORUM`. Those examined were at one site, 3 to 6 s after its last pause, while it rejoined and slots moved.
They followed scripts across partitions, which resembles the known stall after epoch changes. It was not repeated.

Only read: fa8b51f6, which needs a backup from under an open interval. Not tried: a rollback during a slot move, and C6 with mixed binaries.

## Changed tests

| Test | Verdict |
| --- | --- |
| `TestPendingAdoptionsShareOneSwitch` | Lost: a new test overwrote its file. It is restored, and passes |
| `TestEveryCompiledPayloadDecodes` | Stricter: it passes the declared keys to the access check |
| `TestPartsOfSplitReadKeepItsDeadlineBehindNewerRequests`, `TestReadIsSplitAgainWhenOneOfItsSlotsMoves`, `TestReadOfSeveralSlotsSurvivesMoveBesideOtherCommands`, `TestOperationWaitsForKnownOwnerThenIsRefused`, `TestScriptStaysBehindMovedReadOfSeveralSlots` | They asserted parts without watches, which was the bug. They expect pieces now, with the same replies and order |
| `TestRepliesOfPartsAreMerged`, `TestChangedReadOfSeveralPartitionsBecomesATransaction` | As strict: they answer the watches first |
| `TestReadOfSeveralPartitionsStartsAfterAllWatches`, `TestLaterReadsAreRepeatedWithAReadOfSeveralPartitions`, `TestReadOfSeveralPartitionsIsRepeatedIfASlotMovesWhileItsWatchesStart` | Stricter: they need no earlier transaction |
| `TestReadOfSeveralPartitionsIsNeverRepeatedAfterALaterCommand` | It asserted the refusal of W1, and now expects the values |
| `TestHeldCommandIsRefusedBehindUnknownWrite` | Stricter: no part is sent |
| `TestPartOfReadIsRefusedUnlessItsKeysAreKnownToBeUnchanged` | Stricter: a part without a watch is always refused |
| `TestDuplicateOfWriteOverLimitCannotCommitOnceSettled` | As strict: the duplicate gets the recorded error, and has no effect |
| `TestRefusedCommandLeavesNoRecord` | It asserted row W3, and remains for cluster version 1 |
