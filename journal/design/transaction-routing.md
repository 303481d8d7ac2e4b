# Routing transactions and reads across partitions

## Order on a connection

A Node.js process has one connection. If a command had to wait for the reply to an earlier cart on its counter, that connection would get eight carts a second.
So each piece is an ordinary request in its session's flow, and the replica orders it like any write. A first design had the router query the timestamp and retry void
attempts. It needed a second ordering mechanism above the flows, and was dropped once the replicas negotiated among themselves.

All pieces are dispatched in one step, when each is the first waiting request of its flow. A partial dispatch can deadlock: a piece waits at its replica for a partner
that is queued behind a flow that waits for it to drain.

While a local replica is down, the transaction goes to another site. At first only those that needed it did, and a flow drains before it changes its route.
A mixed pipeline of 60 commands took 350 to 600 ms instead of about 40, on a topology with short delays. The whole session now follows while one such transaction is unanswered, and [still needs the other site](../bugs/healthy-sites-fail-commands-after-two-failures.md#a-pipeline-stayed-on-its-fallback-route).
A test also saw one `-OVERLOADED` there on a starved machine, which eight repeats did not reproduce. Besides those drains, a piece was refused on a link without a budget, where other requests wait; it now waits too.

## Slots that move

A read of several slots used to be divided by slot before a later command on its keys, so that a move of one slot could not reorder it. That can show half of an `MSET`.
Now the replica returns the successors of a refused operation, also those that arrive just after the refusal, and the router sends all again in order.
A pipelined read is sent once instead of twice. If a successor has run anyway, the earlier operation is refused.

## Reads of several partitions

| Option | Result |
| --- | --- |
| Always a read-only transaction | Not built. Every value is stored as an input row at every site, and local reads are lost |
| Fall back only if a piece has changed a key | Not built. It never shows half, but two readers can see two one-slot writes in opposite orders |
| **Always start watches first** | Chosen [later](../bugs/reads-across-partitions-were-no-snapshot.md). A cluster without transactions pays a hop, and a second round trip on busy keys |
| Watches once the cluster has a transaction on several slots | Chosen up to 05be01f4. Routers spread that flag in their headers, and a partition that has executed a piece refuses a read without a watch |

An `MGET` of three partitions took 128.7 ms, and one of one slot 127.1 ms, on ring7.

- The flag was first set only by a transaction across partitions. A ledger test then saw the opposite orders while a cluster grew from one partition.
- At first any later command on its keys made the read a transaction. Three connections that repeated one `MGET` 8,000 times a second then got 80% refusals, without any writer.
  A later read is now answered after it and repeated with it: no refusal, and 70 ms.

## Hot keys

Pieces on one key execute one for each exchange. No processor is busy meanwhile, so admission saw no overload. The queue grew to a second, was suspended,
and clients got `-NOQUORUM` and `-UNKNOWN`.

Each site now has a window for each key: the pieces that it executed in about the last round and 190 ms, plus 512, or plus 32 while the queue is 100 ms behind.
The excess is refused. Holding it was rejected, because two partitions that admit different transactions wait for each other's offers. With 30 ms, ordinary stalls caused refusals at 2,000 a second.

| Offered; 5 s on three sites, six processes on three cores of a busy machine | Executed without the window | With it |
| --- | --- | --- |
| 4,000 a second | 11,299; 8,699 `-NOQUORUM` | 9,779; the others `-OVERLOADED` |
| 8,000 a second | 1,644; 5,532 `-UNKNOWN`, 24,397 `-NOQUORUM` | 5,015; 19 `-UNKNOWN`, 12,486 `-NOQUORUM` |

These are single runs. The remaining errors at 8,000 were not investigated. In the simulator, with 1.5 ms inside a site and 1,500 offered for 4 s, 2,901 execute with a p99 of 670 ms, and all others get `-OVERLOADED`.
