# A faster resize

## Problem

A resize moved 14,000 rows a second, tokens included, so growing a full cluster took about an hour. The target is 250,000 for each source under half its load, with no failed command.
The source used 0.19 cores. A batch had 32,768 rows and took 2.5 s: about ten sequential round trips and two epoch switches, with at most 8,192 rows in flight.

## Options

| Option | Verdict |
| --- | --- |
| Copy within each site, and log only a digest | Not built. A replica that replays its log, or whose site lacks the source, needs the rows from elsewhere, which is a second kind of state transfer. It is the only option without the link limit below |
| One batch of millions of rows | Rejected. A coordinator that takes over during the fence reads the whole batch while its commands wait |
| A pipeline of batches of 393,216 rows through the logs | Chosen. It needs no new format |

## Changes

| Change | Why |
| --- | --- |
| Four stages work on consecutive batches, and the next fence does not wait for a purge | The round trips no longer add up |
| A step names only the first slot and those of its rows | It declared and read a marker for every slot of its batch |
| The source keeps its compact tokens | Deleting one reads a block of up to 16 runs, and adds a tombstone. Most rows are tokens |
| A batch is selected by scans of ranges | A scan for each slot took 30% of the coordinator's CPU, more than the copy |
| The tracker keeps the values of short records | The last pass sought each changed key in every layer of two snapshots. Its gain by itself was not measured |
| A pacer follows the replies' rate and latency | A fixed window is either slow or a long queue in front of clients |
| Steps are not charged to admission, and wait for a busy store | Steps in flight filled the window. A slow store reached its backlog, which refuses clients' writes, without delaying any reply |
| The store's writer keeps the last block of each token run | A slot that returns has its old tokens deleted and written again, each with a read. Before this and the previous change, a shrink after a growth moved 17,000 rows a second with pauses of 7 s; with only the previous change, 54,000 with last passes under 0.6 s |
| A former coordinator finishes its fenced batch, and a new one starts with a small batch | Coordinators change often on busy machines |

A fence must be an epoch, and so must an adoption. The end of a batch now shares the next fence's, so a batch costs two epochs instead of three.

## Measurements

One run each. The rate is that between the first and the last handover; the command takes about 5 s more. Three sites are 100, 130 and 200 ms apart, and grow from one node to two. Half a share is 15,000 writes and 40,000 reads a second.

| Variant | Machine | Case | Rows a second | Refused commands |
| --- | --- | --- | --- | --- |
| Before | Three cores | 3 million keys, idle | 14,000 | |
| 2,048 slots, a queue of 40 ms, no link limit | Three cores of an idle 32-core machine | The same | 175,000 and 179,000 | |
| The same | The idle machine | 3 million keys and 3 million tokens, half a share | 177,000 | 14,985 of 1.5 million |
| The same | The idle machine, which waited 38 s for its host's processors | ring7, 6 million keys, booking at half a share | 71,000 | 36 of 1.6 million; no wrong answer |
| 1,024 slots, 15 ms, no link limit | 16 busy cores | 2 million keys, half a share | 133,000 | 6,187 of 1.1 million, all at the site farthest from the coordinator |
| The same | Four busy cores | 1.5 million keys and 540,000 tokens, 4,500 writes/s | 92,000 | None |
| With the link limit (chosen) | Four busy cores | The same | 86,000 | None |

**The target is missed.** A replica has at most 6 MiB unacknowledged for each peer, which is 27 MB/s at 200 ms, or 165,000 of these rows. The pacer sees only the nearest majority, so it exceeded that,
and the farthest replica fell behind until its own clients timed out in admission. That is inferred from the site of the refusals and from this arithmetic. The pacer now stays within two thirds of the window.
**That limit has not been run at half a share.** It allows about 110,000 rows of 165 bytes a second, or 210,000 tokens of 75.

A row costs about 4 µs at each replica of the destination, 2.7 µs at each of the source unless it is a token, and 3.6 µs more at the coordinator.

## Failed attempts

- A pacer that changed its rate in proportion to the queueing delay overshot to 250 ms in a model. Deriving the rate from the measured one keeps the queue under 80 ms.
- A queue of 40 ms equals admission's target, so both reacted.

## Changed tests

| Test | Change |
| --- | --- |
| `TestSlotMigrationStepBypassesFullAdmissionQueue` | Requires that the step is not charged; it required the opposite |
| `TestTrackedSnapshotListsChangedRecords` | Applies the changed rows and keys to a copy, and compares all rows |
| `TestResolveAbortsNoDroppedTokenOfAMovedSlotAfterRebootWithClocksAhead` | Waits a minute before the move. Its mutant survived once the tokens no longer expired during the move |
| `TestSlotMigrationFinishesDespiteKillsAndPauses`, and the users of `runDuringSlotMove` | Move slots back and forth, since one move now ends before most of their faults or commands |

## What remains

1. Run half a share with the link limit. If commands are still refused, give the pacer the highest send delay and backlog of all live peers, for paced steps only.
2. For 250,000 rows a second, raise `Limits.WindowBytes` to 16 MiB after checking the memory of a catch-up, or compress steps. The coordinator's link carries each row once for each other site, so a full cluster may need the copy within each site.
3. With few rows in a slot, the 1,024 slots of a fence and its second bound the rate. Derive the slots from the source's load.
4. Loading an empty node is unchanged, and was not measured again. It was 420,000 tokens a second.
5. A coordinator that takes over a fenced batch reads all its rows twice at each side, which can outlast the commands' timeout.
