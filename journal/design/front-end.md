# The cost of a client's request

## Problem

In a profile of the booking workload at one share, the client connections took 16.2 of 48.5 CPU seconds.

| Part | Seconds | Cause |
| --- | --- | --- |
| `sendto` and `recvfrom` | 4.1 | The `+QUEUED` replies had their own write. A hold above 1 KiB took two reads. |
| Validating, copying and compiling transactions | 4.2 | Each command was parsed twice, and each argument had its own allocation. |
| Request objects | 2.6 | Each `+QUEUED` had one, and they missed the cache. |
| Parsing RESP | 1.2 | A line search for each length. |
| `epoll_ctl` | 0.8, partly in the scheduler | See below. |

All figures are from a 32-core AMD EPYC virtual machine with a load average of 50 to 170 from other work. Times varied by a
factor of two between runs, so only large differences and counts of allocations mean much.

## Each change by itself

`go test ./internal/server -run '^$' -bench BookingRequests -benchtime 400ms -cpu 2`, at successive commits in rotation, three runs each.
The backend replies at once. A hold has two seats, and a seat map 5,000.

| After | Hold, µs | Allocations | Seat map, ms | Allocations |
| --- | --- | --- | --- | --- |
| Start, 6db39c3 | 40, 63, 36 | 104 | 2.1, 3.1, 1.6 | 54 |
| Edge-triggered sockets with read-ahead, f776806 | 43, 39, 32 | 105 | 2.9, 3.3, 1.8 | 56 |
| A one-pass parser for buffered requests, c5641d5 | 60, 52, 34 | 105 | 2.8, 2.4, 1.4 | 39 |
| A bucket sort of hashes, and a table of command names, 5b6c3fe | 57, 45, 37 | 137 | 1.6, 1.7, 1.3 | 26 |
| Deferred replies, 688779d | 52, 26, 28 | 136 | 3.6, 1.8, 1.5 | 27 |
| Compiling while queueing, f54a304 | 18, 11, 11 | 4 | 2.1, 1.7, 1.1 | 26 |
| Pooled large buffers and argument lists, c5e73f7 | 19, 9.9, 7.4 | 4 | 1.7, 1.1, 1.0 | 6 |

The rise to 137 is from the payload's key table, which was added in between, and which validation built for each command.
The sockets and the parser show no gain above the noise here; in the cluster's profile, parsing fell from 1.2 to 0.4 s.
A pipelined `GET` took 1.2 to 3.5 µs throughout, with no clear change. Its three allocations were left.

Afterwards the connections took 13.1 of 77.5 CPU seconds, in a run that answered 95% of a share. The first run had been starved of processors, so
compare the shares, 33% and 17%, and note that storage changed too. Of the 13.1, 6.0 are system calls, and no other function has more than 0.4 to itself.

## Deferred replies

The replies to `MULTI` and to queued commands are a flag and a count, which the next request carries. The socket calls back before
its reader waits, and they are then sent at once, so a client that waits for each one is not slowed. Flushing whenever the parser's buffer is empty was rejected:
a client may wait after a partial request, and TLS hides buffered input.

ioredis resends a transaction after a disconnect unless one of its replies has arrived. Deferring would have turned its error into a second
execution of a transaction without a token, so a connection that names that library still gets the replies early.

The first version of the seat map's compiler only removed duplicate hashes, on the guess that their order did not matter, and every test passed.
The router searches them by bisection while a slot moves. They are sorted, and a test now requires it.

## Pools of unpipelined connections

A level-triggered socket was removed from epoll at an event that found no waiter. When the run queue is longer than a poll interval, that is every
runnable reader, so a busy node paid two more system calls a request and fell further behind. Sockets are now edge-triggered, and are
removed only if their fiber is suspended for something else. A short read counts as an empty socket, until an event reports the end of the
stream, an error or urgent data.

`bench --workload workloads/onsale.json --scale 0.2 --unpipelined`, 15,494 connections, seven nodes and the generator on 16 shared cores, one run each:

| Machine | Version | Writes/s of 30,000 | Mean / p99, floors | `epoll_ctl` | CPU s per 1,000 writes |
| --- | --- | --- | --- | --- | --- |
| Nodes got about 4 cores | Level-triggered | 1,710 | | 20% | 2.23 |
| | Edge-triggered | 10,524 | 1.76 / 3.99 | under 1% | 0.42 |
| Nodes got about 7 cores | 358d835 | all | 1.28 / 1.75 | 6.5% | 0.240 |
| | d1f0dfb | all | 1.15 / 1.38 | under 1% | 0.236 |

The load average was higher in the first row than in the second, 127 against 82. In the last pair the partition's loop grew from 14.4 to 18.3 s,
which cancelled the gain. A request still costs 12 µs in `sendto`, which on loopback includes the client's receive path, and 5 µs in `recvfrom`.
At these costs the full rates need 35 cores for the nodes alone. They were not run.

## One client with large requests

One connection at one site, in a closed loop, beside `onsale.json` at scale 0.02. Each figure is the average over the other six sites of the mean / p99 of
cold writes in 6 s, in floors. Without that client, runs gave from 1.056 / 1.14 to 1.144 / 1.40. The target was 0.02 / 0.1 above normal, and the reported
figure was about 1.25 / 2.4 for each client.

| Client | Version | Runs |
| --- | --- | --- |
| `DBSIZE` 1,000 deep | Split by runs of slots | 1.053 / 1.20 against 1.056 / 1.14; 1.104 / 1.56; 1.113 / 1.44 against 1.094 / 1.38 |
| | The same, four partitions | 1.095 / 1.55 against 1.091 / 1.27 |
| `MULTI` of 100,000 `INCR`s | Compiled while queued | 1.235 / 2.23; 1.201 / 2.08 |
| | Later, with other changes to the loop and the journal | 1.114 / 1.49; 1.132 / 1.42; 1.164 / 1.47 |
| 1 MiB `SET`s 8 deep | No limit, 18 to 21 MiB/s | 1.298 / 2.09; 1.253 / 2.29 |
| | 2 MiB in flight (chosen), 11 to 14 MiB/s | 1.208 / 2.48; 1.111 / 1.75; 1.158 / 1.67 |
| The client keeps one in flight | 7 MiB/s | 1.064 / 1.34; 1.093 / 1.51; 1.212 / 1.66 |
| The client keeps two in flight | 13 MiB/s | 1.093 / 1.27 |
| The client sends one each 55 ms | 18 MiB/s | 1.103 / 1.35 |

`DBSIZE` visited all 16,384 slots under the router's lock, and again in the partition's loop. It now meets the target with one partition.

The other two miss it. I guessed that other sites' proposals were excluded and repeated, but 99.97% or more committed on the first. By reading, a large proposal exceeds the send
budget, the origin's stream waits behind it, and every frontier waits for that stream. A receive buffer of 4 MiB on the links improved
the p99 of both to about 1.7, which agrees. It was not kept: injected delay holds frames in that buffer, so the gain may exist only on one machine, and a fixed size disables
the kernel's tuning. The transaction also executes for 7.5 ms at each replica in isolation, and for up to 20 ms in these runs.

The limit of 2 MiB applies to payloads of 64 KiB or more, and costs one connection a third of their throughput. Pacing did about as well at a higher
rate in one run, but needs a rate that suits the links, and was tried only in the client. Several connections still add up. The real fix is to send a large payload to the replicas before it is
proposed, so that only a reference is ordered. It was not built. Pooled send buffers were added with the limit and were not measured apart; allocating them had been
0.56 of the origin's 1.82 s on fibers.
