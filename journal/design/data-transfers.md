# Backup, restore, export and import

All figures are from local clusters on one 32-core machine that other work shared (load average 16 to 220), with
100-byte values. "Client latency" is the write latency of `onetrip bench` with `workloads/onsale.json` at scale 0.01 for 15 s,
on ring7 with one partition.

## The unit is the hash slot

A transaction never spans slots, so a snapshot for each slot is enough for atomicity, and no global cut is needed. A
backup reads 64 ranges of slots, each from a snapshot behind a read barrier. A failure repeats one range. Export uses the
same code and spools each range to a temporary file, because a retry cannot take back lines that are already printed.
Once transactions spanned slots, the ranges moved to [one consistent cut](backup-cut.md).

A write proposal has the rows of one slot. The router then treats it as a client's write, moving slots included, and the
existing token mechanism makes it exactly-once. The price is a token row for each proposal: one for 16 keys in an import.

## Refunds

A restored hold that is past its deadline is swept within 100 ms, and its refund creates the counter if that is absent.

| Option | Outcome |
| --- | --- |
| Write keys with refunds last | Kept, but not enough: a counter can have a deadline or refunds of its own |
| Idempotent writes without tokens | Wrong: a resumed restore writes a refunded hold again. With the chunk IDs varied between runs, the refund test fails |
| Refuse clients during a restore | Not built: it needs a check on every command |
| Pause the sweep of the slots with refunds | Kept. The cluster then behaves as if it had been stopped for the age of the backup |

The first refund test passed with the pause disabled, because it read the stock before the sweep got there. It now waits
for a later key to be swept, and then fails without the pause.

Progress, pauses and batch records are all tokens with a reserved prefix. A file beside the backup was rejected: the
directory may be read-only, and a wiped cluster would inherit the progress.

## The rate of writes

| Version | Import of 3 million keys | Client latency, mean and p99 |
| --- | --- | --- |
| No import | | 128 to 134 ms, 157 to 168 ms |
| A fixed rate, a goroutine for each proposal, sorting between windows | 56 s (three sites) | 129 to 145 ms, 160 to 268 ms |
| A rate from the latency, up to about 140,000 keys a second | about 85,000 keys a second | 134 to 140 ms, 252 to 288 ms |
| The same at half the speed | about 62,000 keys a second | 130 ms, 162 ms (one run) |
| The same, up to about 90,000 keys a second, with bytes weighted three times | 52 s | 134 to 143 ms, 172 to 207 ms |

With the fixed rate, one restore on the overloaded machine had an epoch change, whose cause was not found. The rate that follows
the latency fell to 40,000 keys a second at a load average of 200, with no epoch change at the default speed. At `--speed 2` under
that load the planner changed the epoch once, for 31 ms of jitter.

The wrong guess was that the controller could find the limit by itself. At the high bound only the importing site's
clients suffered (p99 348 ms, against 143 to 181 ms elsewhere), in bursts about a round trip long. That fits the replica's 6 MiB
send window filling up, which gives no warning in the latency before it happens; it was not confirmed with a counter. The bound now keeps
the unacknowledged data near half the window. Most of the hoped-for gain in speed was given back for that.

Restore and import remain 9 and 14 times slower than backup for one partition. A profile of a replica showed about 8 µs
for each key, spread over execution, the store and compaction, with no single cause. Installing a prebuilt store at every replica would avoid
the log, but needs a second path around the protocol, and was not built.

The first version compiled every partition's rows at the node of `--address`, which used 1.1 cores against 0.7 at the
other replicas. That node now relays a chunk to its site's replica of the partition.

## Background comparison

A full digest holds a snapshot for as long as the scan takes, so the coordinator compares a bounded range of storage
keys at a time. That covers the expiry index too, which ranges of slots would miss. It sends the cursor and the result to all
replicas, so that another coordinator continues. Ranges of 250,000 rows cost 2.8% of a node's CPU on 35 machines at full
load; they are now 80,000, and the cost was not measured again.

## Salvage

The first version found partitions by the router's hints, and failed if any partition had no survivor. It now asks every
replica for its position and its complete slots, and fills gaps from an earlier backup only on request.

**A salvage right after a restart omitted the writes that are only in the log.** `TestSalvageKeepsTheLagBoundOfAStoppedClockAndOfAnEarlierBackup`
lost its key in 1 of 6 runs. The first guess, that the last write was not synced, was wrong: with a later write it still failed in 3 of 30. The files' clock readings showed the cause.
Within 40 ms of the node's start, one file came from the stored checkpoint and the next from one 3 s later. A salvage reads the last checkpoint, and a restarted
replica took up to 200 ms to write its first. The printed time stayed true. A replica now executes its log and writes a checkpoint before it takes any input (`ExecuteLog`), and the test
waits only until the node answers.

## The timeout of `verify`

`onetrip verify` was reported to hang on a paused or cut-off replica. On ring7 that was true only of the node at `--address`:

| Fault | Before | After |
| --- | --- | --- |
| A peer is paused before, or during, the command | `not compared` after 1 s, or 15 s | The same, and the message names the node |
| A peer, or the site of `--address`, is cut off | Ends after 12 s | The same, and the error names the sites |
| The node at `--address` is paused before or during the command | Still waiting after 45 s | Fails after 15 s, and names the address |

A total timeout would have to grow with the data. The node now sends white space every second, and the command has an idle timeout. That
alone would hide a local scan that blocks on the disk, since the stream to the node's own replica had no deadline; it now has that of a peer's.
A verify of 20 million keys with 100-byte values, on three sites and 10 shared cores, took 27 s and passed.
