# The expiry sweep

## Problem

A million holds that expire in a minute, with as many tokens, are 33,000 rows a second. The first sweep scanned 2,048
rows on the partition loop and waited for their proposals before the next scan: about 10,000 rows a second for a
partition. Keys and tokens shared one index order, so tokens delayed refunds.

## Options

All runs: `onetrip local` (ring7, one node a site) and `onetrip bench expiry`, with `token_retention` set so that the
tokens expire with their holds, on a 32-core AMD EPYC virtual machine that other jobs kept at a load of 22 to 57. Each
row is one run, so small differences are noise. Lag is the age of the oldest deadline whose refund a site lacks.

| Version | Partitions | Holds, window | Lag p99 / max, ms | Plain write mean / p99, ms: idle | during the expiry |
| --- | --- | --- | --- | --- | --- |
| First sweep (an earlier build of the node) | 1 | 333,333, 20 s | 15,813 / 15,978 and rising | 129.5 / 174 | 131.3 / 169 |
| Final | 1 | 333,333, 20 s | 288 / 328 | 128.6 / 161 | 130.2 / 162 |
| Own goroutine, 128 rows a proposal, sent within 50 ms | 5 | 333,333, 20 s | 475 / 648 | 132.0 / 180 | 158.7 / 383 |
| Final: 32 rows a proposal, spread over 100 ms | 5 | 333,333, 20 s | 318 / 442 | 130.1 / 196 | 138.9 / 234 |
| 128 rows, 50 ms | 5 | 1,000,000, 60 s | 753 / 1,204 | 142.6 / 251 | 176.6 / 520 |
| Final | 5 | 1,000,000, 60 s | 343 / 505 | 140.4 / 230 | 142.8 / 288 |

Every counter ended at exactly 0, except with the first sweep, which had not finished. In the last run a node's stores
shrank from a peak of 271 MB to under 1 MB within 20 s of the last deadline; its resident memory stayed at 750 MB. A run
at a machine load of 120 could not place its holds in time and gave no figures.

## Choice

- The sweeper reads the store, not the overlay, on its own goroutine. Stale rows are harmless: a proposal removes only
  what is expired when it executes.
- It does not wait for proposals. It remembers the index rows that it collected for 2 s, then collects what is left
  again. That one rule covers failed proposals, a clock that steps back and a new coordinator. A cursor would have
  needed a rewind for each of them, and was not built.
- Tokens have their own range of the index and their own limit.
- A proposal lists the refund counters as keys, so replicas prefetch them.

These four were made together and not measured apart.

## Wrong guess

I expected about 1 µs a row on the loop, as in the executor's benchmark. A profile showed 13 µs, mostly cache misses in
the overlay's map, and about 40 µs a row for the whole process with prefetch, compaction and garbage collection. The five
partitions of a node share one thread, so bursts of 128 rows in half of the interval nearly filled it. Five partitions on
one node still have a worse tail than one, also while holds are placed; the cause was not isolated.
