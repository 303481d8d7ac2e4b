# A replica and a copy of its disk run at once

## Problem

A machine stops answering, its volume is copied to a new one, and the old machine later resumes. Both processes have one incarnation, and
the copy is exact, so no peer rejects it. A peer rejects the old boot only after it has heard the new one.

A review of the changes since 358d835 asked what each rule does in that case. Paxos and the census hold: the copy is unverified, so its quorums have f+2 members.
Barriers did not, because they identified a replier by its incarnation. `replica/disk_copy_test.go` has three schedules that failed:

| Schedule | Result |
| --- | --- |
| The reader learns the copy's epoch from a third site, and the old boot replies | A read missed an acknowledged write |
| The reader has only frozen the old epoch, and the old boot replies | The same |
| The copy reports that it has switched to a fence, and the old boot has not | The fence settled while a barrier could still miss it |

The simulator's 12,000 seeds from 700,000 passed before the fix, so they do not cover this. Seeds from 500,000,000 now start such copies. Without the fix, one of 4,000 has a stale read; with it, 6,000 pass.
My first version of that scenario counted a copy as recovered before every peer had checked it. Two seeds then lost two disks of three, and rightly refused service.

## Options

The first and third need only a comparison of boots. For the second:

| Option | Verdict |
| --- | --- |
| Treat a boot of another lineage as a novice | After a power loss everywhere, no member is left to admit one |
| No reply after accepting a successor that names another boot | An abandoned ballot would stop reads until the next epoch |
| No reply while the latest epoch is frozen | Chosen. Such an epoch always gets a successor, and usually has one before it freezes |

Under the last rule a replica may be unable to reply to its own barrier when it starts it, so it now replies at a later flush.
The test of the read ceiling at a frozen replier now lets that replier learn a successor first. Its mutation is still caught.

## Suspicions that were wrong

| Suspicion | Why the code is correct |
| --- | --- |
| A flush does not raise the disk version before a majority has checked the boot, so the proof misses it | Such a boot neither votes nor acts as a Paxos acceptor |
| `F_SETFL` for direct I/O clears `O_DSYNC` | That call cannot change `O_DSYNC` |
| Two connections share a pooled send buffer | A buffer returns to the pool only when all of it is written, and its queue is then nil |
