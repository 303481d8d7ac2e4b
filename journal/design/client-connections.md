# Client connections: pipelining, memory bounds and CPU

## Problem

A command takes 130 ms, so one connection needs thousands in flight. Three requirements conflict:

1. A stock client may write 100,000 commands before it reads, so the node must buffer their replies.
2. A reply's size is unknown when its request is admitted: 8,192 `GET`s of 20 bytes can return 8 GiB, which the
   partition loop would copy while every other client waits.
3. `done` runs on the partition loop, so it can neither block nor write to a socket.

## Design

Each connection has a reader goroutine, a writer goroutine and a linked queue of pooled requests. `done` takes one
mutex, stores the reply, and signals the writer only if the request is the oldest. It makes no system call of its own,
though the Go runtime may wake a thread for the writer. Operations in flight (8,192 and 32 MiB) and unread replies
(64 MiB) have separate limits, because one count large enough for requirement 1 would flood the engine.

## Bounding replies of unknown size

Measured with a client that sends 2,000 `GET`s of a 1 MiB value and reads nothing, against a backend that answers
every 2 ms. Peak resident memory after 3 s, two runs each:

| Option | Peak |
| --- | --- |
| Count only replies that have arrived | 1,253 and 1,761 MiB |
| Reserve a predicted size for each read, starting at 128 KiB (chosen) | 275 and 276 MiB |

The prediction is a decaying maximum of the connection's replies, or the size in a node-wide table of keys that were
seen with large values (32 reads of 1 MiB in flight). The price is one more round trip for the first pipeline of over
256 reads on a new connection. A connection that goes from small values to large ones that the node has not seen still
defeats the prediction, so above 320 MiB a large reply is replaced by an error. That bounds what is retained, but not
what the partition copies; only the executor could refuse before it copies.

Rejected without building: reserving 1 MiB for every read (246 reads/s a connection); dropping a reply and reading
again later (the second read could see a later write of the same connection); disconnecting at the limit as Redis does
(clients then resend writes).

## A bound for the node

Only unread replies had a node-wide limit. 500 clients that stalled 1,000 bytes before the end of a 4 MB `MSET` took a
node of `onetrip local` from 44 MiB resident to 2,639 MiB, for as long as they stayed. Queued commands were worse for their
size: the limit counted 6 bytes of overhead for an argument that occupies about 32.

| Option | Verdict |
| --- | --- |
| Stop reading at the limit | Partial requests that fill the budget deadlock, and stalled clients starve everyone. Not built. |
| A timeout alone | Bounds the duration, not the peak, and a byte every few seconds defeats it. |
| Close the largest client at the limit, as Redis can | Closes healthy clients in a burst, and they resend writes. Not built. |
| Refuse large requests at the limit, and close only stalled clients (chosen) | 576 MiB resident. A small `SET` succeeded at once. One of 1 MB was refused at once and succeeded 2 s later, after 13 closed connections. All were closed after 33 s. |

One run each. The 576 MiB is about twice the 256 MiB limit; the rest is presumably the garbage of buffers that doubled.

A stall counts from the start of the request, transaction or batch of replies, not from the last byte. The same rule frees
descriptors. Idle connections and small transactions are never closed: a library that reconnects silently would continue
without its `WATCH`. So leaked idle connections can still fill the connection limit, as in Redis.

The first version let a connection exceed the limit up to limit / holders. The test with 40 clients that read nothing held
69 MiB under a limit of 16 MiB: clients that stall one after another add a harmonic series. The share is now at most 1/512,
so the series starts only with the 513th holder, and lasts until the eviction about a second later. Below 16 KiB a direction
nothing is counted, which keeps the shared counter off the path of small requests.

## The cost of writes in flight

A connection counted operations, but admission counts keys and KiB, admits 8,192 on an idle partition, and sheds what waits
for 1 s. Replies of `-OVERLOADED` to one pipeline on ring7, and its duration, on a shared machine:

| Limit on a connection's writes | 10,000 `MSET`s of 100 keys | 10,000 `SET`s of 10 kB | 100,000 of 16 bytes |
| --- | --- | --- | --- |
| 8,192 operations | 5,664; 2.0 s | not run | not run |
| 8,192 keys | 0; 16.6 and 17.0 s | 4,943; 2.2 s | 0; 1.8 s |
| 16,384 units of admission's cost (chosen) | 0; 8.8 and 9.2 s | 0; 3.9 s | 0; 1.9 s |

Reads are not charged: one `MGET` of 16,384 keys would delay everything behind it by a round trip.

## CPU per request

Server process only, `GOMAXPROCS=3`, `redis-benchmark -t set -d 64` over loopback, a backend that answers every 2 ms,
on a shared AMD EPYC virtual machine. Microseconds of CPU per request; the first pair and the second pair each alternated.

| Variant | 500 connections, no pipelining | 50 connections, 32 a pipeline |
| --- | --- | --- |
| First version | 37.0, 38.1, 32.3 | 2.66, 2.56, 2.48 |
| Writer yields once before it takes a batch | 39.5, 32.8, 34.0 | 2.32, 2.10, 2.32 |
| First version, again | 38.4, 35.7, 38.3 | 2.34, 2.37, 2.32 |
| Write deadline updated only every 7.5 s (kept) | 37.1, 35.4, 29.3 | 2.49, 2.30, 2.48 |
| First version, `GOMAXPROCS=1` | 19.2, 22.9 | |
| Redis 8.8 without persistence, for reference | 11.5, 12.9 | |

- Yielding gains about 0.3 µs when pipelined, which is no more than the spread between the two series of the first
  version, and on a busy node it would put the writer behind every runnable goroutine. Not kept.
- Setting the deadline was 4% of the profile. Its removal is within the noise of the totals.
- The guess was that parsing and allocation would matter. They do not: parsing is 98 ns and allocates nothing. Without
  pipelining, `write` is 41% of the profile, the scheduler's thread wake-ups 22%, and `read` 9%.

So an unpipelined request costs about three times what Redis pays, and most of the gap disappears with one thread. An
event loop with its own `epoll` and batched wake-ups could approach 12 µs. It was not built; it is the next step if
pooled, unpipelined clients must carry the full load.

An idle connection takes 10.3 KiB of heap and stacks (9,000 connections, both ends in one process), because it holds a
1 KiB read buffer and borrows the 32 KiB read buffer and 128 KiB write buffer from pools only while it is busy.

## What clients resend

The guess was that go-redis and ioredis resend a transaction after a disconnect, as they do a single command. The test
failed, and their sources agree: go-redis 9.24 does not retry a transaction once it is written, and ioredis 6.2 aborts
one whose `+OK` or `+QUEUED` has arrived. With `TOKEN`, the application's own resend is safe.

## Backpressure under overload

The limit on a connection's write cost made replies late under overload: the first 17 transactions of a pipeline took 2.9 s to be refused, and the rest, read only
then, 1.4 s more. Without the limit an idle cluster sheds such a pipeline. A healthy partition frees some cost every round trip, so a wait of 500 ms
shows that backpressure no longer helps. The limit is then suspended until the cost falls below it, and admission refuses the excess.
With 750 ms, the first value, two replies still took 4.04 and 4.08 s: on a saturated node a reply can follow its reading by 3.3 s.
