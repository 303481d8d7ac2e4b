# Flushes without a sync

## Problem

Every flush wrote a log record, although at 210 writes/s half of them carried only barriers, replies and closes.
The earlier estimate of the gain was 12%, the share of `io_submit`. A profile of the whole machine under 245 nodes showed a cost
outside the processes. The disk has one queue, so one processor completes every `O_DSYNC` write, and kernel workers took 90% of it.
A third of that processor wrote inodes: ext4 without a journal syncs the modification time too.
About 300 threads were runnable while 14% of the machine was idle.

## Options

| Option | Result |
| --- | --- |
| An origin's close travels in the header (chosen) | No disk format changes. It is safe because only one boot issues in an epoch |
| A durable close far ahead | Not built. A restarted replica issues in a new epoch anyway, so the bound would protect nothing |
| Send vote log entries before their sync | Not built. A crash could leave a learner with entries that their author's census report lacks |
| A plain write, then an asynchronous `fdatasync` on the submitting processor | Not built or measured. It would spread the kernel's work, and remove none |

A flush has a record if it has a proposal of this site, a vote whose slack ends, changed metadata or a Paxos message, and otherwise every 25 ms.
It always has one under delegates, witnesses or early votes, while an epoch changes, while a voter is late, and while a peer
gets this site's data from a relay, since a relay forwards only entries.

## Measurements

`measureCadence` in `internal/sim`, for one replica, in simulated time:

| Writes/s | Batching interval | Flushes/s | Syncs/s | Mean / p99 floors |
| --- | --- | --- | --- | --- |
| 30 | None | 175 | 77 | 1.011 / 1.05 |
| 210, before | None | 279 | 279 | 1.014 / 1.05 |
| 210 | None | 281 | 137 | 1.014 / 1.06 |
| 1,050 | None | 448 | 382 | 1.021 / 1.13 |
| 210, before | 8 ms | 124 | 124 | 1.066 / 1.14 |
| 210 | 8 ms | 124 | 71 | 1.073 / 1.15 |

Seven processes at 210 writes/s on a busy machine, one pair at once: 0.127 of a core a node against 0.148, and reads at 1.043 floors against 1.077,
since a read now waits for fewer syncs.

My first rule gave every vote a deadline, which left 86 syncs a second at 8 ms. A voter that is 10 ms farther than the
origin's majority now has none. That vote can be the one which a third site needs first, so a read or a first conflict right behind a write can wait up to 25 ms longer.
