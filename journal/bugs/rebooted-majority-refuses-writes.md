# A rebooted majority refuses writes, and a wrong `trust-disk` loses them

The models that wrote and reviewed [the rules for restarted replicas](../design/restarted-replicas.md) recorded both. Neither has a fix.

## No protocol resumes safely

Let M be a set of connected sites, R a set of at most two of them that have rebooted, and O the unreachable sites. Suppose that O and R together are a majority.
Of seven sites, that is four with one rebooted, or five with two. Compare two runs that are equal up to a time t, when the network separates O and R from the rest of M.

| | Run 1 | Run 2 |
| --- | --- | --- |
| After t | R loses power at once | O and R are a majority, so they must commit a write w. Then R loses power, and its disks return to their state at t |
| Later, at one time in both runs | R starts, and is connected to M alone | The same |

Every site of M has the same disk, memory, clock and messages in both runs, so it acts alike in both. If M commits in run 1, it commits in run 2 without w, although only two disks are old.
It cannot even accept a blind write and order it later, because the replies of `INCR`, `SET NX` and `CHECK` depend on w. So "a majority keeps committing" and "a write survives two old disks" exclude each other
for these sets. Onetrip refuses for exactly these: with four verified sites, or six of any kind, no such R exists.

| Way around the argument | Why not |
| --- | --- |
| Wait for O for a while | O can be late for longer; see [the lost sale](two-old-disks-lose-a-sale.md) |
| A marker of a clean shutdown | A copy of the stopped disk has the marker too |
| Ask the peers for the last version that they saw | In run 2 only O saw it |
| A counter that survives a reboot and is never restored, as in a TPM | It changes the model, and must rise before every vote is sent. Not tried |
| Commit on six sites | Writes would stop with two sites down, and wait for the sixth nearest |

## `trust-disk` cannot be checked

The command is the operator's statement that this is run 1. A check that accepts it there accepts it in run 2. The loss is detected when a site of O returns, and the partition halts with both histories on disk.

## Tests

`TestRebootedMajorityRefusesUntilItsDisksAreTrusted` is run 1, and `TestOnlyAFalseStatementLosesTheWriteOfARolledBackVolume` is run 2.

## Three sites with a known old disk

A model that tested the core powered three sites off, and restored one disk from a copy. The peers detected that, so only two acceptors remained, and writes were refused until `trust-disk`.
The manual had said that three sites of any kind resume.

Counting the detected disk as the one permitted rollback would let them resume. But the two cannot tell that run from one in which a second disk is old too, where the partition has lost a
majority of its disks and must refuse. The refusal stays, and the manual's table now says which sites count.
