# An `-UNKNOWN` write followed later commands of an earlier epoch

Row L2, with right clocks. The [mixed load](../design/mixed-load-simulation.md#new-finds) found it: after all replicas of a partition had paused, 4 of 40 seeds had a cycle.
A model that tested the core then showed it on real processes without a pause, by cutting off a second site just as it had learned the epoch without the first (`unknown-write-overwrites-after-partition`).

## Cause

Rule 7 bounds a write's timestamp by its deadline, but positions order by epoch first. Sites switch at different times: after a pause, a site's stale clock reading makes its switch due at once, while another waits for the switch time.

| Gap | Result |
| --- | --- |
| An origin has yet to switch, or a delegate receives a late forward | A later write precedes the one that timed out |
| A reader and a majority do not know the write's epoch, or the reader still has a lease of the earlier one | A later read misses the write |
| A piece of the earlier epoch, pending or suspended, has a timestamp after the deadline | It precedes the write in one partition, and follows later commands in another |

## Fix

Rule 22 in [safety](../../docs/safety.md#rules). A client's write starts only on evidence that closes each gap: the ends of streams, a seal, or headers that show the new epoch. No wait ends by a timeout, except that for a lease.
An origin that knows the successor voids what it issues over 1 s after the switch. So a planned switch, which every site learns in advance, delays no write that has 1.25 s left.

Nothing new is sent or stored, and voiding by rule 8 is released. The order holds once all replicas run this release.

## Cost

Nothing in a steady epoch. After a failover without a seal, writes wait for the next header of each origin, which is at most the longest one-way delay.
A write with under 1.25 s left waits until the earlier epoch has ended, which its execution needs anyway. One that cannot start gets `-NOQUORUM`.

## What failed

My first version ignored suspended pieces, since the stable position has passed them. One of 60 seeds still had a cycle, through a read-only transaction with a lead of 2.3 s.
More switches, pauses and stalled links did not make the core's random simulation find the bug more often than in 1 of 800 seeds, so I removed them.

| Option, by reasoning | Gap |
| --- | --- |
| Start a write only once the earlier epoch has ended | Every planned switch, and so every slot move, delays writes by a one-way delay |
| Acceptors reject by timestamp across epochs | Two seals can still commit both writes |
| Void the write at its execution | The proposal needs its deadline, and each checkpoint the highest timestamp of earlier epochs. Reads are not covered |

## Tests

`TestRule22…` in `replica` and `sim` have a mutation for each condition. `TestRandomFaultsWithDeadlines` checks the order under random faults.
`TestUnknownWritePrecedesLaterCommandsAfterPauses` must now pass, and the mixed load checks this order across keys.
That script had failed in 6 of 8 trials. With the fix it passed 8 trials with writes and 8 with reads. Seven of them had an `-UNKNOWN`.
