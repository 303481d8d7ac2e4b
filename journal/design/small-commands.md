# RENAME, INCRBYFLOAT, KEYS, TIME, ROLE and WAIT

Applications that come from Redis got "unknown command" for these, and a `SCAN` for one show's orders took 20 s.

## RENAME

A hold moves with its deadline, provisional or not, and with its refunds. Each name keeps its own tombstone. An overwritten hold loses its
refunds, on which `SET` and `DEL` agree. Counters were the hard part, because a refund has the counter's name and a counter has no list of its refunds.

| Option for a renamed counter | Result |
| --- | --- |
| Treat it as `DEL` and `SET` | The stock moves, but the seats of its open holds never return to it |
| Leave a forwarding record | A new row type for backups, exports and slot migration. Nothing says when it can be deleted, and each hop is an undeclared key |
| Refuse (chosen) | No count changes. `GET`, `SET` and `DEL` still express the first option |

A counter is refused as the destination too: `SET` would keep its refunds and `DEL` would cancel them, and `RENAME` can mean a restock or a new sale.
The test is the incarnation, so the refusal outlasts the last hold. It cannot see unbound refunds, which follow the name by their definition.

## INCRBYFLOAT

`float64` gives 0.30000000000000004 for 0.1 + 0.2, where Redis gives 0.3. Redis itself has an 80-bit long double on amd64 and a 128-bit one on Linux on arm64.
Replicas must agree, so the command emulates the former with `math/big`. It matches Redis on every pair of a list of boundary values and on 3,000 random pairs, also as an arm64 binary under QEMU.

| Parser | 19.99 | 4,932 digits | 1e-4940 |
| --- | --- | --- | --- |
| Regular expressions (first attempt, not committed) | 5.4 µs | 271 µs | 15 µs |
| `strings.Cut` and `big.Int.SetString` | 2.6 µs | 143 µs | 11 µs |

These are single runs on a busy machine, where `INCREX` took 0.7 µs. A transaction of 4 MiB could have held about 100,000 increments of 1e-4940, or over a second at every replica.
So each counts 16 KiB toward the existing limit of 16 MiB.

## KEYS and SCAN

If a pattern's literal prefix has a whole tag, every match is in that slot. `SCAN` starts at the slot and returns the cursor 0 at its end.

| Option for `KEYS` | Result |
| --- | --- |
| The server repeats `SCAN` | A round trip for each 1,024 keys, so the request timeout allows about 15 pages. Not built |
| One scan on the partition's loop | A bound that delays no write is below the 5,000 seats of one show. Not built |
| One barrier, then a scan of a snapshot on another goroutine (chosen) | One round trip: 131 ms for 1,024 keys at Tokyo. A long `DBSIZE` already had this path |

The first simulation of `KEYS` during a slot migration hung. Scans waited on a mutex, which stops simulated time, and which also ignored the request's deadline. A channel replaced it.
`KEYS` cannot be queued in `MULTI`, because execution accesses only declared keys.

## TIME, ROLE and WAIT

In a transaction, a time that the server wrote into the payload would give each retry another fingerprint, so `TIME` has an opcode that reads the time bounds.
I first chose their midpoint, guessing that it is near the true time. On ring7 it was 113 ms ahead of the wall clock. The lower end is never ahead, and deadlines are judged by it.

`ROLE` says what `INFO` says. `WAIT` replies f for 2f+1 sites, since an acknowledged write has f+1 acceptors. Waiting for more would need each connection's last position in each
partition, on the hot path. In a transaction it replies 0, because a parser has no configuration.
