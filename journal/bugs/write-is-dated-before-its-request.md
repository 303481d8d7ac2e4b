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

Under a scheme with early votes, a site whose protocol clock is behind by more than another site's write takes can give a later write a lower position. The two share no key.
A restore is a prefix of the positions, so it has both or neither. For a time between them it now has neither, and so still omits the mistake.
A restore that is no prefix would need the keys that each proposal has read, which the changes lack.

No restore from those changes can be right. Let B have the lower position and the later time, and let A write another key. In one run A is a `SET` that was answered before `--until`, and B was sent after that time, so the restore must have only A.
In another, A is a script that is answered later, and copies the value that B wrote. Both runs give the same rows, positions and times. There a restore with only A has a value that no write of it produced.
A fix needs each proposal's declared keys in the history of every replica and in `changes.log`, and a replay of a subset. The rows that proposals share without a key, such as the bound of the tokens, would have to be ordered too. That was not built.

**Tests.** Those of `nodesim/restore_time_test.go`. `TestRestoreToATimeHasEarlierWriteAtHigherPosition` is an expected failure.

53266ed3 made `TestBackupsUnderMixedLoadKeepTheirPromises` accept an error of up to a second as a known issue, in every seed. That would have hidden new errors, and is undone.
