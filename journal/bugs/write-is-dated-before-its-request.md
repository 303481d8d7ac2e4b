# A restore to a time had a write that was sent after that time

**Found by** the [check of backups](../design/backup-check.md), in one of 32 seeds. Later commits have changed that schedule. It is open, and only the simulator has shown it.

**Symptom.** All wall clocks were right, and one site's links were limited to 20 kB/s. A restore had an `INCR` that was sent 76 ms after `--until`, and got `-UNKNOWN` 3 s later.
The manual says that a write's time lies between its request and its reply. The margin of a second that it advises was enough.

**Cause,** by reading and not confirmed. A write is dated by converting its timestamp with a reading of the protocol clock at the followed replica, at the checkpoint after its execution.
The timestamp is that of another site's protocol clock, and possibly seconds older. Those clocks slew by up to 5% towards an estimate that asymmetric delays distort, and step at a difference of 250 ms.

**Not tried,** for lack of time. A write could be dated no earlier than the lower time bound in its payload. The journal of row changes does not have that yet.

**Test.** `nodesim.TestBackupsUnderMixedLoadKeepTheirPromises` reports such a seed as a known issue, and fails beyond a second. No test shows it in every run.
