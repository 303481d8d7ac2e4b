# The roofline of the booking workload

One share is 30,000 writes/s and 80,000 reads/s on seven replicas. Release 358d835 took 43 µs of CPU for a write at each replica.
The target is 17 µs. Three shares also need the partition's loop, which is one thread, to take well under 11 µs.

These figures are computed, not measured. The work began from a profile, and this was written out afterwards.

## An average write

The mix is 46% holds, 25% confirmations, 3% releases, 1% extensions, 5% stock takes and 20% order records. I assume 2.5 seats a hold and no refusal, so 18 of 46 holds expire.

| Item | Count |
| --- | --- |
| Instructions | 10.1; a hold has 17 |
| Rows read | 5.3: 3.8 client keys, 0.7 tokens, and 0.8 keys of sweeps |
| Rows written | 7.2: 4.2 records, 0.7 tokens, and 2.3 rows of the expiry index |
| Bytes of a proposal | About 265 with a key table, and 630 without |
| Reads that a replica answers meanwhile | 0.38 |
| Commands that its node parses meanwhile | 2.0 |

A bare `SET` reads one row and writes one, so a booking write is five to seven of them.

## The least that is needed at a replica

A cold cache line costs 10 to 18 ns if its miss overlaps with others, and 250 to 400 ns if not ([cache-misses.md](cache-misses.md)). The costs of
rows, compaction, system calls and syncs are those of [roofline.md](roofline.md). The others are estimates.

| Work | Basis | µs |
| --- | --- | --- |
| Cold lines | 60: 16 for rows, 11 for key queues, 21 for three passes over the proposal, 12 for the journal | 0.85 |
| Decoding and execution | 20 ns an instruction, 30 ns a key, 25 ns a written row | 0.55 |
| Reads | 1 µs each | 0.4 |
| Admitting, sending and answering its own seventh | 3 µs each | 0.4 |
| **The loop** | | **2.2** |
| The store's writer | 0.5 µs for each of 4.9 rows | 2.5 |
| Flushes and compaction | 0.05 core | 1.7 |
| Parsing and compiling | 0.3 µs a command | 0.6 |
| System calls for clients and peers | 0.07 core | 2.3 |
| Syncs and wake-ups | 0.06 core | 2.0 |
| **The node** | | **11.3** |

That is 0.08 CPU s per 1,000 writes, or 0.26 of the release, so the aim of 0.25 is at the roofline. The loop's figure holds only if every miss
overlaps: ten that do not would more than double it. Memory traffic is about 0.4 GB/s at three shares, and a site sends 20 MB/s, so no bandwidth is near a limit.

[booking-execution.md](booking-execution.md) has what the loop reaches.
