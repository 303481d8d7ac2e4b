# The cost of ordering a proposal

## Problem

A profile of seven nodes at one share had 85 s. About 19 s were replication outside the state machine, and about 7 s of those were the per-key queues.
A hold has five keys, and only the quota's counters are shared. Each key still took a state, two updates of a hash table, and three more visits before it executed.

## Changes

`BenchmarkBookingShare` in `internal/replica` runs seven replicas without execution. Its times include the benchmark's own copies and requests.
The builds of a row ran alternately, at load averages of 60 to 120, so compare only within a row.

| Change | µs a write before | After |
| --- | --- | --- |
| Owners instead of queues (7185fb4) | 9.0, 8.8, 9.5 | 7.5, 6.9, 6.9 |
| The same, repeated | 8.5, 9.7, 8.9 | 6.0, 6.9, 6.8 |
| Votes derived from counters (f6ea325), with batched execution and the new cadence | 31.9 (descheduled), 7.1, 6.6 | 7.2, 7.2, 5.2 |
| Prefetching shared keys' states and queues, and a slot choice without branches (9d5dde7) | 7.2, 7.2, 5.2 | 6.6, 6.1, 5.0 |

**Owners.** A bucket is one cache line with five key hashes and the arrival numbers of their proposals. A slot is free once its proposal is resolved, so nothing is
deleted. A second proposal on the key, a full bucket or an early vote creates a queue as before. Each proposal counts the queues that it does not lead.

The first version let the 32-bit numbers wrap, which I had argued was harmless. A test against a sorted list showed otherwise: while number 0 is pending, every slot
of a new table looks occupied, and a resize lost owners. The table is now rebuilt before the numbers wrap.

**Votes.** Each of seven votes wrote to the proposal, 0.5 s of the profile. Only exceptions are stored now. The gain is below this benchmark's noise.

## What gained nothing, or was not built

| Option | Result |
| --- | --- |
| Enqueue when the frontier passes a proposal, so that queues are short and sorted | At three shares 4.6, 4.4, 4.5 µs against 3.8, 4.7, 4.7. The keys have left the cache by then. It would also undercount conflicts |
| A table that allows false conflicts | Computed: 6,000 pending keys in 65,536 slots give a third of the holds a false conflict |
| An archive that aliases the received messages | At most 1% of the profile, and a relayed message that is mostly duplicates would stay in memory uncounted |

What is left is flat: decoding 14% of the benchmark, key ordering 28%, the three encodings 16%, and requests 7%. Nearly all of it waits for memory.
