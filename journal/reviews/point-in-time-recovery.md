# Review of `backup --follow` and `restore --until`

## Method

Ten sequential clients, with up to about 160 writes a second in all, recorded each write with its request and reply time. The writes had tokens, and covered
strings, large appends, bitmaps, hashes, sorted sets, lists, sets and streams. Half were transactions across slots, with holds of 0.3 s, 1.5 s or an hour.

After each restore, `RESOLVE` had to give a prefix of each client's writes: all that were acknowledged before `--until`, and none that was sent after it, with no margin.
That prefix was replayed in Redis, and every value and deadline was compared. Each stock had to match its live holds.
As a control, a restore to one second earlier failed the check.

## Results

All 27 restores matched. The sources had three or seven sites, and one to three partitions.

| Case | Result |
| --- | --- |
| A site is killed, wiped or isolated; nodes are replaced; one clock is 3 s ahead; no writes; TLS with a login | Following continues. The printed lag is at most 0.5 s |
| The followed site is paused | A printed lag of 2.1 s |
| Two of three sites are down for 14 s; the command is paused for 8 s | Following resumes without a gap |
| Slots move, all sites restart, a write of the log fails, or 200 MB are written while the command is paused | Exit 1. The last covered time restores correctly |
| The command is killed | The last covered time restores correctly |
| A flipped bit, a missing block, the log of another backup | `check-backup` fails |
| An invalid or uncovered time, conflicting flags, an unusable `$TMPDIR` | Refused, and the target stays empty |

## Fixed: a second paused site stopped the backup for 15 s

The timeout of 2 s began only after the response header. With the first two of seven sites paused, the printed lag reached 17.4 s.
Starting that timeout before the request was rejected: a running node may ask every replica first, and the command would never learn that the changes are lost.
The command now checks the next node's health within 2 s, and does not sleep after a long attempt. The highest printed lag was then 3.3 s, in one run.
That is a sample every 2 s. The peak is above 4 s, since each paused site costs 2 s, and three adjacent ones would exceed 5 s.

## Not fixed or not covered

- If `changes.log` is empty or wholly overwritten, it counts as a torn end. `check-backup` then prints `is intact`, with the snapshot's time and no coverage. `--until` is refused.
- Not covered: the lag at full load, large restores, power loss, a clock step of a majority, and roles below admin. A file size limit stood in for a full disk.

## Parallel backup tests and shared mutant binaries

The parallel tests lose no assertion. The removed calls of `SkipIfShort` are redundant, since `BuildExecutable` makes that call.

A process activates one mutant, by a hash of its change. 86 mutants of `storage`, `command` and the subpackages of `backup` ran in one build with a twin each that changes nothing.
All 86 were caught, and all 86 twins survived. Any failure of the named test counts as a catch, so an intermittent test of real processes could still give a false one.
