# A restore to a time had a write that was sent after that time

**Found by** the [check of backups](../design/backup-check.md), in one of 32 seeds. Later commits have changed that schedule. It is open, and only the simulator has shown it.

**Symptom.** All wall clocks were right, and one site's links were limited to 20 kB/s. A restore had an `INCR` that was sent 76 ms after `--until`, and got `-UNKNOWN` 3 s later.
The manual says that a write's time lies between its request and its reply. The margin of a second that it advises was enough.

**Cause.** A write has a timestamp from its origin's protocol clock. The followed replica converts that with the difference between its own protocol clock and the Unix time.
So the write is dated early by as much as the replica's protocol clock is ahead of the origin's. Those clocks assume that a round trip has equal halves, which a queue in one direction breaks.

| Run, with right wall clocks | Protocol clocks, against the true time |
| --- | --- |
| 400 ms more on the messages from the followed site | That site's was 199 ms ahead. A write was dated 200 ms before its timestamp |
| Seed 25 at 53266ed3, with links limited to 20 kB/s in one direction. Its restore was right | From 112 ms behind to 155 ms ahead. Writes were dated up to 156 ms before their timestamps |

| Option, none of them built | Why not |
| --- | --- |
| Convert with the median of the protocol clocks | The origin's clock can be behind that too |
| Take the timestamp as the Unix time | Protocol clocks can be hours from it, after a start with wrong wall clocks |
| Date a write no earlier than the lower time bound in its payload | The most promising, but the history of row changes does not have that bound. It was too late to change the path of each write |

**Tests.** `nodesim.TestRestoreToATimeLacksLaterWriteIfDelaysAreAsymmetric` is an expected failure. `TestRestoreToATimeLacksLaterWrite` passes with equal delays.

53266ed3 made `TestBackupsUnderMixedLoadKeepTheirPromises` accept an error of up to a second as a known issue, in every seed. That would have hidden new errors, and is undone.
A seed that limits a link just before its restored time can therefore fail from this bug.
