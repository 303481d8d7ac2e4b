# What grows with the cluster

## Problem

A node has six peers at other sites at any size, but it kept a connection, probes, keepalives and heartbeats to every
node of its own site: 141 at 994 nodes. Measurements are from `scripts/hosts.py` on one 32-core machine with a load
average of 30 to 240 from other work, one run each unless stated, and precede `idle-cost.md`.

## Links on demand

Inside a site of more than 16 nodes a link opens at the first request, and closes about 13 s after the last.
Clients that route by slot never open one.

| Idle cluster | Permanent links (c89c766) | On demand |
| --- | --- | --- |
| 7 x 36 nodes: connections a node | 41 | 6 |
| The same: CPU, % of a core (the machine was saturated) | 5.3 | 5.7 |
| Sites of 142, 4 and 4 nodes: connections of a node of the large site | 143 | 2 |
| The same: CPU, % of a core | 5.0 | 3.6 |
| The same: seconds from the first start until all serve | 5.7 | 4.3 |

Three things made it harder than dialing late:

- Only the node with the lower name dials the pair's connection. The other asks for it with a connection that ends after
  the handshake. That costs a second handshake, and avoids a rule for two connections that compete.
- Closing must not make a write unknown. No end closes actively: heartbeats stop, so the leases that requests need run
  out, and later the transport's silence timeout ends the connection.
- A node advertises only the partitions behind its open links. Advertising the others on trust would refuse writes when a
  partition's node is down at two sites. So a node that needs a detour requests the partition, and the other sites
  open that link and advertise it, which adds one round trip to the first detour.

The first version waited 400 ms for a link even if the connection was refused, and the slowest write after a node
was killed took 653 ms in a 3 x 20 cluster. A refusal now ends the wait. Small sites keep permanent links, since
there the first detour is on the path of the crash targets and the links cost little.

## Forwarding without batches

`BenchmarkSiteSize` offers 20,000 operations a second to one site in one process; two runs.

| Nodes | CPU an operation, µs |
| --- | --- |
| 2 | 18, 17 |
| 5 | 29, 29 |
| 36 | 91, 87 |

At 36 nodes each operation is two messages of its own, and half of the profile is system calls. A heartbeat is now
skipped when a link has just carried a message. Routing over a 12 x 12 grid, to batch on 22 links instead of 141, was
only computed: at 3,000 operations a second and node it sends more messages than the direct path (9,300 against 5,900
a second), and it wins only near a node's full load, for two more flush delays. Routing by slot in the client is the fix.

## Killing a site

The on-sale at 86 writes a second and node, `status_interval` 5 ms. No answer was wrong, and no other site had an error.

| Nodes | Start until all serve | Slowest write at another site | Restart of the idle site until it serves |
| --- | --- | --- | --- |
| 35 | 1.7, 2.1 s | 293 ms | 1.2 s |
| 126 | 4.8, 3.1 s | 455 ms, on a saturated machine | 1.4 s |

## Changing the peers

A former peer's connection stays for 5 s, because closing it at once would make the writes in flight on it unknown.
A request from the own site goes only to a local replica, so two nodes that each name the other cannot forward in a
loop. A test with two removals in a row found that the first one's timer closed the connection of the second early.

## One partition a node

Two and four partitions a node took 14% and 31% more CPU than one, 19% and 54% more wide-area bytes, and 1.078 and 1.115 floors against 1.052
(`docs/performance.md`, Settings). Each has its own flushes and messages. That rules out many small partitions that only move, and is why growth hands slots over.
