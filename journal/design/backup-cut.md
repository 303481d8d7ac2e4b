# A backup is one consistent cut

## Problem

A backup read 64 ranges of slots, each from a snapshot of its own. With transactions across slots that splits them. Sixteen clients moved random
amounts between 200 accounts on three partitions, and the accounts of the first export summed to 9,373,377,451 instead of 0.

## Options

| Option | For | Against |
| --- | --- | --- |
| A transaction without keys on all partitions, at which each replica pins a snapshot. This was the plan | It is consistent by construction | It needs one site at which every partition serves, which a backup never needed. Offers grow with the square of the partitions. It adds a payload, and leases need calls to all nodes anyway |
| One common timestamp | It needs no proposal | An epoch change or a clock step puts one piece below the cut and another above it |
| One common timestamp, and a check of the snapshots | It needs no proposal, and safety does not depend on how the positions were chosen | It can need another attempt |

The first two were rejected by reasoning, and not built. The check needs no new state. An input row has the position of every piece, and a bound covers the
collected ones, so a snapshot says how far each partner must be. Point-in-time recovery can apply the same check to any other positions.

## Decisions

- **Every replica pins.** A read can then continue at any site, as before. The price is that all sites keep overwritten rows until the backup ends.
- **The positions lie one dial timeout ahead,** at least 1 s, since a replica cannot take a snapshot below its checkpoint. The 64 reads no longer need a barrier each.
- **A pin follows epochs.** If the epoch ends before the timestamp, the replica pins that timestamp in the next one. Slot migrations end several epochs for each batch.
- **A moving slot needs no owner.** The plan repeated a cut unless each slot had exactly one. But some batch is fenced for much of a resize. The cut takes the
  complete copy of the highest version, as a salvage does, and checks the other owners' tables.
- **Distant clocks get separate timestamps.** Partitions without common transactions can be hours apart. One timestamp would wait for hours, or step a clock.
- **A pin is in memory.** If all replicas of a partition restart, or it is retired, the command starts again. Durable pins would have to survive compactions, restarts and moves.
- **An export downloads everything first,** since it cannot take back lines after a lost cut. That needs up to four times the temporary space.

## Results

The node simulator ran a ledger of transfers, and started a cut every 170 ms (every 1.7 s for the resize in CI). A cut fails if a partition is unavailable or retired; the commands then retry.

| Scenario, seed 1 | Cuts | Failed | Rejected by the check | Half transactions |
| --- | --- | --- | --- | --- |
| Continuous scheme switches | 54 | 0 | 0 | 0 |
| Random faults | 58 | 0 | 0 | 0 |
| Growing and shrinking, 64 batches of slots | 596 | 5 | 0 | 0 |
| A partition that is paused half of the time | 106 | 55 | 0 | 0 |

Two guesses were wrong. Epoch changes were expected to exercise the check, but it rejected none of these cuts. A test now makes a transaction step a clock between the choice
and the pin. And the paused partition produced many snapshots with suspended pieces, but no visible half when their refusal was removed. That rule has a directed test too.

## Cost

Seven processes of ring7 on three cores of a busy machine, three runs each. "Before" is 04962e75, which also had another store.

| Keys | Backup before | Backup with the cut | Export before | Export with the cut |
| --- | --- | --- | --- | --- |
| 1,000 | 1.26 to 1.27 s | 1.86 to 1.93 s | 1.26 to 1.27 s | 1.93 to 2.00 s |
| 501,000 | 2.02 to 2.07 s | 2.68 to 2.87 s | 2.40 to 2.42 s | 3.36 to 3.66 s |

The wait for the positions is constant. An export also loses the overlap of its download and its output.
A backup through a proxy that passed 7 KB a second on each connection took 219 s, and kept its cut beyond the lease of 120 s.
