# Booking recipes

## Problem

A hold must be all or nothing, return its stock when abandoned, survive resends, and never cause a false "sold out", in
one round trip. The rejected options below were rejected by reasoning, not built.

| Hazard | Rejected | Chosen |
| --- | --- | --- |
| An expired hold that is not swept yet keeps the counter low | On a refusal, read every seat and retry: two more round trips and 5,000 keys for each refused buyer | Two counters. Only `unsold`, which holds never change, says "sold out" |
| A free seat whose quota is not refunded yet | One key for the hold, with one refund of 4 | A refund on each seat, which the transaction that takes the seat applies first |
| A duplicate confirmation or release | Tokens, which are forgotten after an hour | Checks on the seat's value, which includes the hold's ID |
| An attempt times out, its resend is refused, then the first commits | Recording failed checks under the token, which changes `TOKEN` | `RESOLVE` after a refusal that follows an unknown attempt |
| Release needs the counters | `EXPIRE seat 0`, whose counters another site may not know in time to declare | Explicit `INCRBY` and `DEL` |
| A missing counter counts as 0 | | `CHECK unsold EXISTS` first |

The per-customer limit can still count an expired hold on other seats until the sweep removes it.

## Measurements

`onetrip local` (ring7, one node a site, one partition) on a 32-core AMD EPYC virtual machine at a load of 20 to 24 from
other jobs. Three runs of `onetrip bench booking --duration 20s`, with no wrong answer; means in ms:

| Operation | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Plain write on the show's counter | 139.9 | 139.9 | 140.5 |
| Hold, granted | 140.7 | 140.4 | 141.1 |
| Hold, refused | 140.9 | 140.9 | 141.2 |
| Confirm | 138.9 | 138.7 | 139.3 |
| Release | 139.7 | 139.5 | 139.9 |
| Plain write, uncontended | 128.2 | 128.0 | 128.4 |
| Extend, which names no counter | 128.1 | 128.1 | 128.6 |
| Seat map of 5,000 through go-redis (p99) | 7.1 (15.8) | 7.4 (24.1) | 8.3 (21.1) |

The loser of a race between a confirmation and a release from two sites takes 147 to 152 ms.

## Every command

`onetrip bench commands` at tokyo (floor 128 ms), at a machine load of about 60: small `GET` and `SET` took 130 ms. With
the largest inputs, writes took 131 to 154 ms, and `MGET` and `EXISTS` of 16,384 keys 159 and 157 ms. The worst relative
to its floor was a `STALEGET` of keys that the overlay lacks, with one point lookup for each key on the partition loop.
A read now gets its rows in one sorted batch after 8 misses.

| 5,000 keys, `go test ./internal/machine -run '^$' -bench SeatMap -count 3` | Before | After |
| --- | --- | --- |
| From the store, beside a million other keys | 15.6 to 17.2 ms | 7.6 to 7.9 ms |
| From the overlay | 0.65 to 0.85 ms | 0.79 to 0.94 ms |

On the cluster, the first `STALEGET` of 5,000 keys, of which 3,976 were never accessed, takes 9.8 to 12.0 ms (three means
of 15), which misses the goal of 10 ms; 16,384 keys take 39 to 45 ms. It took 9.3 and 57 ms before (means of 3), so with
that almost empty store the batch shows no gain at 5,000 keys. A range scan of the slot could be faster, but would stall
the loop on a slot with many tombstones, and was not built.
