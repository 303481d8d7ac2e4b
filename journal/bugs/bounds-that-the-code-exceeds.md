# Promised bounds that the code exceeds

**Found** by a model that compared the manual with that of 387382e, and read the journal's notes on what a fix does not cover. The manual had followed the code.
It states the promises again. The cases in the table are open.

| Symptom | Cause | Why it has no small fix | Test, expected to fail |
| --- | --- | --- | --- |
| 200,000 holds with two refunds each take at least 2.4 s to sweep. On saturated links, the node simulation saw a refund after 1.3 s | The sweep's window is bounded | Without the bound, [other writes fail](mass-expiry-fails-writes.md) | None: the manual now states the rate, and `partition.TestSweepWindowAdmitsTheDocumentedRate` checks it |
| `verify` misses a row that is only in the row table | The digest visits stored rows | The table has neither order nor snapshots | `store.TestSnapshotFindsRowThatIsOnlyInTheRowTable` |

## A failed attempt on the sweep

The sweep's window and its scans were made four times as large. On three nodes with round trips of 60 ms that shared four cores, 200,000 holds with two refunds each then took
1.24 and 1.47 s, against 2.04 and 2.20 s. The slowest other write took 130 and 160 ms, against 70 and 100 ms. That still misses the second, and any window only moves the count that does, so it was not kept.

## Counts while the sweep lags

100,000 holds with two refunds each expired at one instant, on seven nodes that shared four cores. The sweep took over 2 s. Meanwhile and for 10 s more, clients at all sites made about 4,200 checks, and none failed:

- `MGET` and `MULTI` showed counters that matched their seats, also when they named a counter first.
- The two counters of a show had a constant sum, in `STALEGET` too.
- A seat that one site had shown free was refunded at the next, and no counter went back.
- A transaction that took a freed seat left both counters balanced.

A read of a counter alone still includes the holds that are not removed yet, as the manual says.

## Cases that break no promise

- `EXEC` gets `-EXECABORT` after a `WATCH` that was refused for the user's role or for lack of memory. The manual promises that reply.
- A cluster answers as an empty one between a plain `init` and a restore, as the manual has always said.
- An export that another program cuts at a line end is a valid file, and `import` stores exactly its keys.
- A restore that is killed after it admits clients has written every row. The same command finishes it, and must not write them again.
