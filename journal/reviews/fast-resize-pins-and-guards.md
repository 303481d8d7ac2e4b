# Review of the fast resize, pins, guards and duplicates

A model that wrote none of these tested 18a8522a and f0b63ec8, on four cores of a busy machine. It found no wrong answer and no lost row.

## Repeated tests

| Test | Runs | Failures |
| --- | --- | --- |
| `TestLibrariesFollowOwnersThroughResizeAndNodeFailure` | 4 | 0 |
| `TestGrowingSurvivesKills`, `TestShrinkingResumesAfterCrashOfEverything`; both need `-all-changes` | 3 each | 0 |
| `TestSlotMigrationFinishesDespiteKillsAndPauses` | 6, and 20 after the change below | 0 |
| `TestTransactionsKeepTheirOrderAndFailNoCommandWhileSlotsMove` | 6, and 9 with six whole moves each and three clusters on two cores | 0 |
| Mutations that match `rule 1[12]:\|slot\|move\|pin\|horizon` | 152 | None survives |

## The features together

Three sites of ring7 grew from two nodes to three, got an exclusive pin, lost it, and shrank again, under `onetrip bench`. Seven or eight faults hit the node that had last handed slots over,
0.1 to 0.6 s after that, and lasted 2.5 s. Whether a batch was fenced at that moment was not recorded. Every run passed the checks of `bench` and `verify`.

| Workload | Routing | Faults |
| --- | --- | --- |
| `booking` at 1,200 writes a second; a fifth of carts, 30% of shows sold out, a tenth of retries | `client` | Kills and pauses |
| The same | `client` | Kills, pauses and a wiped disk |
| `onsale` at 1,200 writes a second, with 700,000 keys | `topology` | Kills and pauses |

An idle growth with 3 million keys moved 148,500 rows a second on three cores, in one run.

## One failure that is not explained

At d180cb79, before the fast resize, the test of transactions once gave `-OVERLOADED` to a single transfer, on a loaded machine. Neither of its two slots had been fenced, and the log did not have the cause.
Its four clients ran in the simulator, with two partitions and random pauses of every node for a fifth of the time:

| Commit | Longest pause | Seeds with a refusal |
| --- | --- | --- |
| 18a8522a | 30, 80 or 200 ms | 0 of 38 |
| a2e98477 | 150 or 300 ms | 0 of 12 |
| a2e98477 | 500 ms | 2 of 6 |
| d180cb79 | 150 or 300 ms | 1 of 12 |
| d180cb79 | 500 ms | 3 of 6 |

Most refusals came after about 2 s, at the start deadline. One at d180cb79 came after 354 ms, with the cause `key_backlog`. So starved processors suffice for this failure, but that does not prove that they caused it.
The test now logs the time of a failure, and each node's refusals by cause. It still ends once half of the slots have moved, which now takes three batches instead of eleven.

## Changed tests, compared with bce75fd3

| Test | Finding | Change |
| --- | --- | --- |
| `TestSlotMigrationFinishesDespiteKillsAndPauses` | Weaker. A fault followed a delay instead of a handover, and the last two rounds began after the load had ended | Each fault follows a handover, and the load lasts 35 s |
| `TestSlotMigrationStepBypassesFullAdmissionQueue` | Weaker. Without the charge, nothing showed that the step had started | It requires that |
| `TestTrackedSnapshotListsChangedRecords` | Weaker. It would pass if `SelectRecords` returned every record | It compares the selection |
| `TestResolveAbortsNoDroppedTokenOfAMovedSlotAfterRebootWithClocksAhead` | It had lost the move that directly follows the last token | It runs both cases |
| `runDuringSlotMove` | As strict. Four of its users now see 7 to 12 handovers, and saw 4 to 10 | None |

## Code that was read

| Promise | Suspicion | Why it holds |
| --- | --- | --- |
| No row is lost | A step of a former coordinator names only some slots | A refused step stops the sequence in the first slot's marker, and the last step checks every marker |
| No row is lost | A record crosses 320 bytes during a copy | Its key then stays in the list that is read from both snapshots |
| No token is lost or revived | The source keeps its tokens, and the slot returns | A batch is fenced only after an attempt has emptied it at the destination |
| A retry takes stock once | A guard meets the token of a granted hold | It gives the recorded reply before it evaluates a check |
| A retry takes stock once | A duplicate and its original both run | They share the token, and only a recorded reply settles the write |
| Sold out is never false | The dry run is stale | It only selects the guard, whose checks run at its position in the order |

Relayed verdicts and continued forecasts were tested only by the runs above. No test names `IsStoreBusy`, the wait of a step for a busy store.
