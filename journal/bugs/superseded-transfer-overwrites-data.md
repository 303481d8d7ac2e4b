# A superseded restore or import overwrote later data

## Symptom

Found by a model that tested backup, restore, import and upgrade, and by a model that tested unconfirmed leads in the operator's tools.

- A suspended restore continued after another run had finished. It brought back a deleted key, and refunded ten holds twice.
- Chunks of an interrupted import waited at a paused node, and then reverted up to 965 keys of a corrected import.
- A delayed save reverted a job's record. That blocked the source's imports, or all backups, for a day.

## Cause

A token prevented only the repetition of a chunk. Nothing ended a run. A restore also raised the restore phase in a loop until it was odd, so a late run stopped a live cluster.

## Fix

Each run takes a generation of its job, by a write to a fence row in the slot of the job's record, and then reads that record again, as a Paxos proposer does.
Each row write carries the generation and declares its slot's fence row, so execution refuses an earlier one at every replica. The rows move with their slots.

- An import stores its fence in every slot of its predecessor before it looks for stale keys. It does the same to each other unfinished import that shares a key with it, since a corrected file often has a new name.
- A run makes its last writes with a second generation, because its own earlier requests can be delayed too. A restore stores that in all its slots before it admits clients.
- A restore's generation is its restore phase, so a late run can neither refuse nor admit clients.
- A fence has a deadline, after which execution refuses the write. Fence rows and tokens outlast it, so their expiry admits nothing.

A chunk's fingerprint excludes the fence. Its token therefore holds in every run, also if an earlier release recorded it.

| Alternative | Why not |
| --- | --- |
| A deadline in each chunk, for which a successor waits | Every retry would wait, and a slow link needs long deadlines |
| The generation in each epoch's ownership | It costs an epoch, does not follow a moving slot, and allows only one import at a time |
| Each chunk raises the fence of its own slots | It leaves open the slots that only the predecessor has |

## Cost

Each run has more round trips. On ring7 with 1,000 keys, in three alternating runs against 387382e and with the other fixes of transfers,
an import took 2.6 s instead of 1.2 s, and a restore 3.7 s instead of 2.8 s. A restore, and an import after an interrupted one, write one more row in each of their slots, up to 16,384. Those of a restore stay for a year.
Row writes of one job and slot now conflict with each other. Clients' commands read no fence. The earlier releases' `restore` and `import` cannot write to this one.

## Test

`TestSupersededImportWritesNothing`, `TestOvertakenRestoreWritesNothing` and `TestDelayedRequestsOfFinishedRestoreHaveNoEffect` withhold or replay requests at a proxy. `TestFenceRefusesRowWritesOfEarlierRuns` covers execution.
