# One delay or repaired clock stopped carts and local reads for hours

Row O1. Model testers found all three cases. Each needs `max_clock_error`, under which a partition's protocol clocks do not follow a partner's.
They returned to the wall clocks at only 0.5 ms a second. Meanwhile each piece waited for the difference between the partitions, and the nodes doubted their right wall clocks.

| Script | How the clocks moved | Fix |
| --- | --- | --- |
| `restart_during_delay_stops_transactions` | A starting node took half of a round trip of 6 s for an offset, and all others stepped to it | A round trip beyond the supported ones adds nothing to the start |
| `one_wrong_clock_stops_transactions` | They started from a clock that was 10 s behind | A clock steps forward to the lower end of a closed interval |
| `outbound_delay_disables_local_reads` | One site slewed ahead by half of its one-way delay, and the others stepped to it | They return by 50 ms a second while a majority of all sites' wall clocks agree |

Such a majority includes a right clock, so the check of a wall clock against the protocol clock is no weaker. After a one-way delay of d, local reads are still off for about 10 d.

My first version returned each clock until it was itself within 4 ms. It then followed the peers' older readings away again, and all oscillated about 10 ms off. The median now decides.

`recovery_test.go` shows them.
