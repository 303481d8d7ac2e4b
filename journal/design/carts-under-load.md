# Carts under load

## Problem

With a tenth of the holds as carts, 35 nodes on 32 cores often collapsed at 60,000 writes/s, with tens of thousands of `-NOQUORUM`.

A piece keeps its keys until its partners' inputs arrive, so carts on different shows form chains. A model of the workload gives the longest chain 110 to 160 exchanges
a second at that load, and 170 to 270 at 150,000 writes/s. Exchanges of about 6 ms therefore saturate it. Their duration was not measured directly; the nodes used 24 to 26 cores.
Counters over about 5 s of a collapse showed what made it worse, for 173,000 executed pieces:

- 12,800 pieces were void, mostly because a participant had not issued its own in time.
- There were 2.0 million queries for inputs, and 55% of the exchange messages went to other sites.
- 244,000 proposals were suspended. The windows of the keys did not stop the backlog, since a site has few carts on any one key.

## Changes

Each was removed alone in the tests of `sim/transaction_load_test.go`, which submit 1,000 transactions.

| Change | Without it | With it |
| --- | --- | --- |
| An offer's lead includes the recent peak delay of offers, up to 20 ms | 645 unissued pieces | 2 |
| A piece that cannot execute yet queries less often, unless a partner is silent | 11,747 queries | 5,292 |
| A rising share of transactions is refused on a key that is 100 to 300 ms behind | 599 executed, 401 `-NOQUORUM` | 677 executed, 323 `-OVERLOADED` |

The first adds that peak to a cart's latency: about 8 ms on the busy cluster, in a prototype. The third also refuses some carts after a stall of over 100 ms.
On real processes the first two together still collapsed in one run (42,329 writes/s, 83,476 `-NOQUORUM`, 87 s stolen). With the third it was 59,655 and none (63 s stolen).

## Measurements

`scripts/bench-local.sh '--nodes-per-site 5' --workload workloads/booking.json --duration 20s --warmup 8s --keys 200000 --history-limit 200000 --scale 0.4 --cart-share 0.1`, alternately. Every verdict passed.

| | Writes/s | Other writes, mean / p99 floors | `-NOQUORUM` | `-OVERLOADED` | CPU s per 1,000 | Stolen s |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 42,296 | 6.29 / 18.0 | 134,617 | 546,993 | 0.587 | 45 |
| Before | 55,980 | 3.52 / 14.0 | 38,291 | 32,162 | 0.446 | 18 |
| Before | 55,119 | 4.08 / 15.0 | 36,304 | 39,834 | 0.484 | 19 |
| After | 59,549 | 2.57 / 5.23 | 0 | 8,279 | 0.393 | 60 |
| After | 59,920 | 1.81 / 3.59 | 0 | 1,168 | 0.401 | 16 |
| After | 57,714 | 3.08 / 6.43 | 0 | 90,215 | 0.398 | 77 |

One run of 16 s without carts had 1.28 / 1.78, with 7 s stolen. So the latency target is still missed by far.

## What remains

- At `--scale 1` nothing was gained: 51,565 writes/s with 18,769 `-NOQUORUM` (102 s stolen). Refusing from 33 to 133 ms gave 54,716 with none (172 s stolen), but would refuse carts after ordinary stalls. These are single runs.
- Executing pieces takes 8% of the processor time, and sending exchange messages 4%. The profiles show no quadratic structure, which was the first guess.
- Shortening the chains needs inputs that do not wait for earlier carts, which changes the protocol.
