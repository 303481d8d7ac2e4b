# Forwarding commands

## Problem

Four of five commands arrive at a node that does not hold their partition: 440,000 a second at full load.
Forwarding must be cheap, and must not turn a lost message into a false refusal, a repeated write or a
reordered pipeline.

## Batching

`BenchmarkSite` offers 16,000 operations a second to each of five routers in one process, with replicas that
answer at once. CPU includes the generator. Three runs each, on a shared 32-core virtual machine:

| Least time between flushes | CPU an operation, us | Mean latency, ms |
| --- | --- | --- |
| none | 37.7, 37.4, 36.2 | 0.16, 0.16, 0.18 |
| 0.5 ms | 25.7, 24.8, 23.1 | 0.75, 0.78, 1.01 |
| 1 ms | 20.5, 20.9, 21.1 | 1.45, 1.17, 1.10 |
| 2 ms | 16.1, 15.9, 16.2 | 2.06, 2.00, 2.12 |

Batching only what accumulates during a write gains little, since a link carries one operation every 300 us.
The router flushes at once when it has been idle, and otherwise every half status interval, 1 ms by default,
so one setting trades CPU for latency in both the replicas and the router. A local operation costs 265 ns
and no allocation (`BenchmarkLocalSubmit`). Timeouts come from one scan every 100 ms, not from timers.

## Reaching another site

A node is connected to its own site and to the nodes that share its partitions. When a neighbour dies, the
other replicas of that neighbour's partitions are therefore not its peers. Two options, compared by reasoning:

- Dial them on demand. The first command waits three wide-area round trips, and when a site of 142 nodes
  stops serving, each of its nodes dials 846 others.
- Send to the existing peer at the other site, which passes the command on inside its site. This adds one
  hop inside a site and no connection. It is the choice; peers advertise what their whole site serves.

## Lost messages, restarts and pauses

Each end of a link has a random token, and numbers its messages. A gap, a disconnection or an expired lease
makes it draw a new token, which voids everything in flight. Each guard was removed in turn, to check that
a test notices:

| Guard removed | Test that fails |
| --- | --- |
| A reply goes only to the token that asked | `TestFaultRow2OldRepliesNeverAnswerRequestsOfRestartedNode` |
| Entries must name the receiver's token | `TestRequestBehindLostMessageIsNotRun` |
| A gap resets the link | `TestRequestBehindLostMessageIsNotRun` |
| A request must arrive within the receiver's lease | `TestPausedNodeIsAvoidedAndDropsAbandonedRequests`, and row 12 |
| A sent write is never sent again | row 12, and four others |
| A read is not repeated behind a later write on its key | `TestKilledNodeMakesWritesUnknownAndReadsMove` |
| A route changes only when drained | `TestPausedNodeIsAvoidedAndDropsAbandonedRequests` |

Without the lease, a paused node resumes, finds a write in its socket whose client was told "unknown", and
runs it after that client's next write. A silent peer is avoided 150 ms after a missed heartbeat, but its
outstanding requests are given up only after 700 ms: a false suspicion costs a detour, and a false expiry
costs unknown outcomes.

The first version renewed the lease on every message heard. Under a one-way cut the peer is still heard,
so a lost write would have held up its connection until the 3.6 s timeout. The lease is now renewed only by a peer
that says it hears this node.

One limit remains. A write that a replica had already received when its node failed is answered "unknown",
and the protocol may still commit it after a later write of the same connection that took another route.
