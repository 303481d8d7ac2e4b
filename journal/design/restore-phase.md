# Refusing clients during a restore

## Problem

The [caveat audit](../reviews/caveat-audit.md) found that a cluster served clients while a restore wrote to it. Holds are restored after their counters,
so a sale was open while its held seats still looked free.

## Options

| Option | Outcome |
| --- | --- |
| A marker row in each slot, read by every command | Not built. It costs each command a lookup, and a key that it must declare |
| One row, written by a global proposal | Not built. It takes effect a second later, and barrier reads do not wait for it |
| A flag in each node's memory | Not built. A restarted or cut-off node would lack it |
| A flag in each epoch's ownership | A paused node could apply a delayed request after the restore's end, and stop a live cluster |
| A counter there, odd during a restore | Chosen. A delayed request lowers nothing |

A request reads the counter of each unfinished epoch, normally one. Its payload is classified only during a restore. I did not measure that
check. The counter shares a varint with `IsClosed`, so logs of the first release decode as phase 0. A restore gains two planned switches, each scheduled 500 ms ahead.

The reply is `-NOQUORUM`, which programs already retry. On `-LOADING`, libraries resend whole pipelines.

## Order of the steps

1. Count the keys, so that a mistaken restore never interrupts a cluster that has data.
2. Refuse clients, then check the files, which takes long for a large backup. A damaged backup ends the refusal.
3. Write the rows, admit clients, and only then mark the job as finished. In the other order a crash would leave a cluster that refuses both clients and the restore.

All partitions admit clients together, since a slot's holds are written in the last pass. Slots do not move meanwhile: a partition that is
added during a restore starts at phase 0.

## Counterexamples

Each has a later entry: [the empty cluster](../bugs/new-cluster-answers-before-restore.md), [24 hours](../bugs/restore-cannot-resume-after-a-day.md),
[the first release](../bugs/upgrade-breaks-unfinished-transfer.md) and [two restores](../bugs/superseded-transfer-overwrites-data.md).

- A new cluster answers as an empty one until the restore begins. A key that is written between steps 1 and 2, or by a concurrent import, is kept, and the restore exits 1 if the backup has it too.
- A restore that is abandoned for 24 hours cannot be resumed, and its cluster refuses clients until it is founded again.
- A restore that the first release left unfinished refuses nothing until it is resumed.
- Of two restores that start at once, the first to end admits clients.
