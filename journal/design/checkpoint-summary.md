# Each checkpoint carries its slots, restore phase and time

**Problem.** A salvage must know which slots a store holds whole, whether a restore was running, and how recent the rows are. None of that was stored with the rows.
Four side files approximated it (`ownership`, `restoring-epoch`, `logged-epochs`, `clock-offset`), each written at another moment than the checkpoint. Five expected-failure tests showed the gaps: omitted keys, an unreadable store, and times that were wrong by an hour.

**Design.** The checkpoint's metadata, which is written atomically with the rows and travels in snapshots, now has the `Ownership` of its epoch and a time. The four files and the scan of damaged logs are deleted.

| Source of the time | Result |
| --- | --- |
| The position minus the present offset of the protocol clock | Rejected by reasoning. After a restart, a replayed or received position is on an earlier protocol clock, which was the old bug |
| The lower end of the interval when an age probe was sent, once that probe completes | Built. `STALEGET` already sends these barriers, and a completed one proves that every earlier acknowledged write is stable |
| The lower end in the last stable proposals | Built, for a replica that completes no probe. With probes alone, a replica that catches up without a majority keeps a true but old time, and the runbook would prefer a backup with fewer writes. It is exact only to the offsets between the protocol clocks |
| A time in every replica header | Not built. It would add bytes to every message for a rare case |

A serving replica pays one addition for each probe and the encoding of its slot table for each checkpoint, and nothing for each write. That was not measured.

**Kept.** A running replica whose log already has a restoring epoch reports no slots, although its checkpoint may precede the restore. Otherwise an empty store with a recent time would beat the backup.

**Stores of released versions.** Their checkpoints have no summary, so the salvage refuses them and prints no time. My first plan sent the operator back to the old binary. That is a trap once the new one has
changed the directory, so `--partial-restore` now takes such stores, with the slots of their log. I considered trusting the third release's file `restore-checked`. A node wrote it without a check if it had no clock file, so it proves too little.

Metadata keeps version 1 until the replica has heard from a peer. A node that tries the new binary beside old ones can therefore still return.
