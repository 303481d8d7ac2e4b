# One disk loss during a planned replacement ended a partition

**Found by** a model that tested `init`, `reconfigure` and draining.

**Symptom.** On three sites, `reconfigure` replaced a healthy node. Between "drain and stop" and the end of the catch-up, another node restarted on an
empty disk. The partition answered `-NOQUORUM` for good. Resuming, undoing and `trust-disk` all failed, although two of three disks had never failed.

**Cause.** The old replica dropped its log when it stopped, and its successor was a new incarnation. So the move was itself a lost disk until the copy ended.

**Options.**

| Option | Result, by reasoning |
| --- | --- |
| Keep the old log, and revive it by an undo | Covers only the second before an epoch names the successor. The old incarnation is no member after that |
| Also end a novice's restriction before it votes | Leaves a window around that epoch, and changes rule 6 |
| Copy the old store and log | Right, but copies damage and wrong rows too |
| Pass on only the log and its proof | Built. The core already takes a replica with an intact log and an empty store as a lagging one |

**Fix.** A stopped replica's records leave the shared log for a file. The step that starts the successor first has it fetch that file and its proof. The source
deleted both before the destination stored them, so that an incarnation was never on two nodes. A crash between the two [lost the log](crash-during-log-transfer.md), which a later fix prevents.
A halted replica still becomes a new incarnation, since only that ends a halt. The old node's own confirmation now counts for the fence, so the move also finishes when another of three sites is gone.

**Cost.** The log is copied once in each move. If a second site of three fails during a move, the partition pauses until the successor has its snapshot.

**Tests.** `TestReplacementSurvivesDiskLossAfterEachStep`, `TestStoppedLogSurvivesCrashes` and `TestReplacementSurvivesLossOfAnotherNode` in `internal/nodesim`.
