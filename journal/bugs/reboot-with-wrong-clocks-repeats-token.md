# A reboot with wrong clocks repeated a token, and ended a cart's hold

Row L5. Model testers found both cases.

## Tokens

`reboot_with_clocks_ahead_repeats_token`: all sites booted two hours ahead. A payment with a token of 13 s ago ran again, and `RESOLVE` called a committed write aborted.
No node can tell that from an outage, so the lower end followed the clocks, and the sweep raised the token bound. But a retention is only a minimum, so tokens need not follow.

The sweep now judges tokens by a clock of its own (rule S11). That accepts the lower end at the start of the process, or after a jump, only one retention later by the monotonic clock.
Meanwhile it continues from the stored bound, so under load it is behind only by the outage. It is local to the sweeping node, and needs no cluster version.

| Option, by reasoning | Gap |
| --- | --- |
| Drop nothing for one retention after a lost holdover | A restart of the process forgets that, and a node that has not rebooted follows the majority too. It also doubles the stored tokens after each reboot |
| Continue from the file `time-bound` | The wrong time overwrites it within a second, and a new node has none |

Cost: for one retention after a start, tokens stay longer by the outage. If none was being dropped before it, they stay up to one retention longer.

A slot move had the same mistake: it marked a token as expired by its lower end. From cluster version 2 on it keeps only its source's marks, as `TestSlotMoveAfterRebootWithClocksAheadRepeatsNoToken` shows.

[Longer retentions and restores](reboot-with-wrong-clocks-shortens-token-ex.md) needed further fixes.

`TestRebootWithClocksAheadRepeatsNoToken` and `token_clock_test.go` show it.

## Carts

`cart_expires_early_after_reboot`: the partitions continued from stored bounds 20 s apart. A transaction took the first participant's interval for all keys, so a hold of 15 s had ended in the other partition.
Its token was dated by the same interval, so by reading it was dropped early too.

From cluster version 2 on, a transaction's interval covers every participant's (rule S10). That alone would make a hold late by the difference, which can be hours. So beyond 2 s, a transaction that stores or reports a time is refused until `accept-time`.
Others run by the earliest lower end, which a tombstone of the later partition must not raise.

Cost: a cart's hold ends by the latest of the upper ends, a few milliseconds later. `piece_time_test.go` shows it.
