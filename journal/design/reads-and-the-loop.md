# Reads and the partition's loop

Figures are single runs of seven nodes and the generator on 16 cores of a busy machine.

## Seat maps

A `STALEGET` of 5,000 seats takes about 0.7 ms, and ran on the loop. At 300 a second it delayed every site's writes, and at 1,000 it caused timeouts.

| Option | Result |
| --- | --- |
| Read the store at the last checkpoint, on another goroutine (95ae3c8, replaced in 5b5aadc) | Within the documented guarantees, but the booking example's test failed: a map lacked the hold that its client had just placed. It also needed its own checks of staleness, imports and restores |
| Wait for a checkpoint that has the slot's last write | Not built. A busy show's map would wait for the stable position |
| Split the read over several steps | Not built. It takes the same share of the loop, and could show half of a hold |
| Read the store under a copy of the slots' later writes (chosen) | The reply equals that of the loop |

The store's writer starts each read between two batches, and waits for the reads before it applies the next. At most 16 are in progress, and the rest wait for up to 1 s.
If the copy would cost more than the read, as on one show that takes a whole partition's writes, the read stays on the loop.

Writes of all sites at 7,000 a second, as mean / p99 in floors:

| Maps a second at one site | On the loop (e5798d2) | Chosen (7c33744) |
| --- | --- | --- |
| 0 | | 1.055 / 1.19 |
| 300 | | 1.055 / 1.19 |
| 1,000 | 1.60 / 5.9, with `-OVERLOADED` and `-NOQUORUM`, and `-UNKNOWN` in the first 10 s | 1.055 / 1.19 |

A map now waits for the open batch to be applied. At one share, maps of 1,000 seats took 6 to 8 ms on average, against 2.9 ms on the loop. Concurrent readers also spend about a quarter of
their time on the row table's mutex; the loop's wait for it was 0.3% of the profile.

## Barrier reads

- Requests and their callbacks are reused, and the first predecessor and successor are inline. That removes four allocations from a pipelined read.
- Consecutive equal reads share their limit, their prefetch and their evaluation.
- Of consecutive reads that wait for one proposal, a step examines only the first.

With 15,000 writes and 240,000 reads a second on one key, and 5,000 and 10,000 on others, completing a read fell from 1.65 to 0.76 µs in the profile, without its callback and before the shared prefetch.
The cluster showed no gain: 0.244 CPU s per 1,000 writes against 0.231, with the other changes of [saturation.md](saturation.md) included. Neither version refused a command, and the key's
writes took 1.22 / 1.42 and 1.22 / 1.44 floors. Most of a read's cost is in its connection and in the router.
