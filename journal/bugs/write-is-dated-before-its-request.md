# A restore to a time had a write that was sent after that time

**Found by** the [check of backups](../design/backup-check.md), in one of 32 seeds. Later commits have changed that schedule. Only the simulator has shown it.

**Symptom.** All wall clocks were right, and one site's links were limited to 20 kB/s. A restore had an `INCR` that was sent 76 ms after `--until`, and got `-UNKNOWN` 3 s later.
The manual says that a write's time lies between its request and its reply. The margin of a second that it advises was enough.

**Cause.** A write has a timestamp from its origin's protocol clock. The followed replica converted that with the difference between its own protocol clock and the Unix time.
So the write was dated early by as much as the replica's protocol clock was ahead of the origin's. Those clocks assume that a round trip has equal halves, which a queue in one direction breaks.

| Run, with right wall clocks | Protocol clocks, against the true time |
| --- | --- |
| 400 ms more on the messages from the followed site | That site's was 199 ms ahead. A write was dated 200 ms before its timestamp |
| Seed 25 at 53266ed3, with links limited to 20 kB/s in one direction. Its restore was right | From 112 ms behind to 155 ms ahead. Writes were dated up to 156 ms before their timestamps |

A replica whose protocol clock was behind dated writes after their replies, so a restore also lacked acknowledged ones.

**Fix.** A probe has its sender's protocol clock and wall clock of one instant, so their difference involves no delay. The replica converts a timestamp with the median of those differences.
It dates a write no earlier than its origin's wall clock read when it issued that write. Each wall clock is first moved into its holdover, and an origin's counts at most as far ahead as its probe's delay.

| Option | Why not |
| --- | --- |
| Only the median | The origin's clock can be behind that too |
| Only the origin's difference | One wall clock that is behind would date its site's writes early |
| Take the timestamp as the Unix time | Protocol clocks can be hours from it, after a start with wrong wall clocks |
| Date a write no earlier than the lower time bound in its payload | That bound is early by up to a one-way delay, and each write would pay for it |

**Cost.** One median for each checkpoint while a backup follows. No format changes.

## What remains

**Symptom.** Under a scheme with early votes, a site whose protocol clock is behind by more than another site's write takes can give a later write B a lower position than an answered write A. The two share no key.
A restore is a prefix of the positions, so for a time between them it has neither.

No restore from the rows, positions and times alone can be right. In one run A is a `SET` that was answered before `--until`, so the restore must have only A.
In another, A is a script that is answered later, and copies the value that B wrote. Both runs give the same changes. There a restore with only A has a value that no write of it produced.

**Attempt, cc19736e, which was undone.** While a backup follows a partition with early votes, each replica records every proposal's *access set*: its declared keys and its slots. Batches of version 3 have them.
The restore takes the same prefix as before, and then adds the proposals of rule X22 that conflict with no omitted write.

| Property | Reason |
| --- | --- |
| No write from after the time | An added proposal's own time is not after `--until`, and the dating is unchanged |
| Each key has a prefix of its writes, and no value derives from an omitted write | Every row has a declared key or slot, and an omitted proposal's access set omits each later one that conflicts with it. One without an access set omits all later ones |
| No split transaction | No piece is added. A piece waits for the frontier, so it is never answered before a lower position is issued |
| Every A is added | Its early votes have excluded each lower conflicting proposal that was not issued yet, and they clear it only within 1 s of the frontier (rule 17) |
| Earlier logs restore as before | They have no access set, so nothing is added and their coverage is unchanged |

B's time no longer extends the coverage of such a log, since A can be in the next batch.

| Option | Why not |
| --- | --- |
| Compare the written rows | That misses what a proposal has read |
| Use the followed replica's order of execution | It can learn of both at once, and then executes them by position |
| Record access sets under every scheme | Without early votes the positions follow real time on all keys, whatever the clocks read. A prefix keeps that |

**Cost.** A new version of the batches, from cluster version 2 on. While a backup follows under early votes, each execution decodes its payload once more and allocates its access set.
That takes about 8 bytes a key and 2 a slot, in the history and in `changes.log`. The history has one more byte for each change under every scheme. The processor time was not measured.
Under early votes, two writes that share no key are now ordered by their times within a partition, as they already were across partitions. If a wrong wall clock dates the first after its reply, a restore can have only the second, where it had neither.

**Check.** Two seeds of the mixed load ran under `leaderless`, with 400 ms more on the links to one site. Each of 12 restores added 2 to 24 proposals, and passed the check of backups.
They also passed without the additions, so that run shows only that those do no harm. It is not among the tests.

**Why it was undone.** A model that tested it on real processes found over 25 right restores under right clocks. But with one node whose clock started 100 to 400 ms ahead, a sequential client's restored keys ended in 97, 99 and 101.
That node's writes are dated after their replies, and the additions trusted those dates. The prefix lacks the last writes in that case too, but is a state that existed, and a margin on `--until` avoids its error. So the new bug was worse.
A later attempt should first bound an origin's dates by the delay to its own nearest majority.

**Tests.** Those of `nodesim/restore_time_test.go`. `TestRestoreToATimeHasEarlierWriteAtHigherPosition` is an expected failure.

**Later.** From cluster version 3 on, [barriers](../design/restore-barriers.md) close the open cases, and their tests pass.
