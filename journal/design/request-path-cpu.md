# The CPU of a request's path

## Problem

After the [batching interval](batching-interval.md), three gains were expected from prototypes: 1.2 µs a write from batched reads, 1.9 µs from a single-pass executor, and part of the 12 µs that `workloads/booking.json` spends in the front end.

## Where it goes

`perf record -e cpu-clock -F 3000 -g` on the nodes of one site of three, on a busy machine, in percent of their samples. `pprof` has too few samples for items of this size.
With three sites, a node has 2.3 times its real share of clients' writes.

| | Holds, one node a site | Holds, three nodes, two thirds forwarded | `booking.json`, one node |
| --- | --- | --- | --- |
| Reading and dispatching commands | 17.3 | 17.3 | 24.6 |
| Of that, compiling `onetrip_exec` | | 3.8 | 5.5 |
| Writing replies | 4.2 | 4.9 | 10.6, of which 8.8 in the kernel |
| Early dry runs, partly in the first row | | 2.8 | 4.1 |
| Sending and handling forwarded entries | | 9.8 | |
| Decoding payloads for execution | 3.8 | | 3.3 |
| `command.Execute`, with the state's reads and writes | 9.7 | | 8.3 |

The profiles are flat. Outside system calls and prefetches, no function has 3%.

## Serial cache misses

Sorting the samples by instruction did show something: seven loads had 3.5% of a node. Each was the first access to an object that had waited for a round trip, and that no prefetch reached, mostly behind a closure.

| Load | Before | After | Change |
| --- | --- | --- | --- |
| The closure of the server's callback | 0.55 | Under 0.12 | `cacheline.PrefetchCallback` and `PrefetchReceiver`, for 16 replies |
| The closure of `Request.Done` | 0.52 | Under 0.12 | The same, for a batch's results |
| The partition's state behind it | 0.33 | Under 0.12 | Likewise |
| The closure of the router's callback | 0.52 | 0.25 | One prefetch |
| The record for the statistics and the slow log | 0.62 | 0.27 | One prefetch |
| The slot's owner, in an array of 16,384 runs | 0.56 | Under 0.12 | A search of the short table; the array is gone |
| A new request from the pool | 0.44 | 0.50 | None |

The first column is from one node a site and the second from three, where these loads had similar shares before. The link's map of outstanding requests took another 0.6%, and the misses behind it 0.8%.
It is now a slice by request number, and a message's requests are prefetched together. Together that is about 4% of a node with forwarding, which is below what a comparison of whole nodes resolves here.

## Batched reads: not built

The prototype merged the consecutive `GET`s of one socket read, for one partition, and ignored their order relative to writes. A pooled client has one command in a socket read, so the product would have to merge across connections.
With forwarding, reads are about 19% of a node. By the profile, the two designs would save (estimates):

| Where reads merge | Saves | Obstacle |
| --- | --- | --- |
| In the router's dispatch; each read keeps its place in its flow | 4% with forwarding, 2% at the owner | The replica orders a session's requests by key. A later write must follow a read that is now in another session's request |
| In the server | 10% with forwarding, 3% at the owner | The same write must wait at the server for the read's reply, so a pipelined `GET` and `SET` of one key take two round trips |

In both, one expired key turns the whole batch into a proposal, one hot key delays it, and a moved slot splits it. The flag for independent keys would need a cluster version.
`shard_topology = "owners"` removes forwarding for cluster clients, which leaves 2 to 3%. If it is built, choose the first design, and give each key of the merged request its own session in `requestTable.linkPredecessors`.

## The executor: unchanged

`command.Execute` has 9.7% of a node, of which 2.5 are in the state. Its largest items are encoding and decoding records, 1.4, and the instructions, 1.3. Decoding has 3.8. No instruction of the package has 0.15%.
The executor already decodes once, hashes each key once and looks it up once, so there is no pass to remove. The prototype gained by omitting the general structures, which needs a second executor, and it ran on a store that was not adopted.

## What remains

| Item | Share of a node | Idea |
| --- | --- | --- |
| Waking a second thread, and the runtime's spinning after it | 4 to 7% | See the dropped thresholds in `batching-interval.md`. They need a quiet machine to judge |
| Dry runs | 2 to 4% | Decode only the keys, and stop unless a row has refunds. The compiler must then flag immediate expiries and unlisted counters |
| Allocation: a payload, its keys, its time-bounded copy, a frame and a reply | 2.7% | Leave room for the time bounds before a compiled payload |
| The flows' map | About 0.7% with forwarding | Keep a connection's flows in its `router.Connection` |
