# Moving slots between partitions

## Problem

Growing from 5 to 8 partitions moves 6,144 slots. No write may fail, and p99 must stay under 2 floors. Ownership
was a fixed function of the partition count. Proposals on different keys execute in different orders at different
replicas, so no proposal can act as a fence.

## Options

Only the last one was built. The others were rejected by counting round trips, so their figures are estimates.

| Option | Pause of a slot on ring7 | Why not |
| --- | --- | --- |
| Fence, copy, then a switch at the destination | Over 1 s, plus the copy | Paxos and the switch lead are inside the pause. Replies of a connection are in order, so each paused command also delays those behind it. A large slot never fits in the request timeout |
| Every command declares a key for its slot | One write | Orders all commands of a slot, always, for a rare event |
| Copy ahead, fence by a switch, activate by a row | The fence's last proposals, a comparison and one write | Chosen |

The destination needs no switch to start serving. An import declares the keys that it writes, and a replica proposes
a client's write only after it has executed the last step, so the existing order on each key suffices. The switch
follows later, so that the destination's own table survives the source.

Two more round trips would have gone into telling routers. Instead a refusal carries the table, the router sends the
command to the destination at once, and the destination holds it until the import. So hints can be lazy: one call to
a random node every 10 s. Heartbeats could not carry them, since large sites open their links on demand.

## Measurements

ring7, 8 nodes a site on one 32-core machine, 600,000 keys, `onetrip bench --workload workloads/onsale.json
--scale 0.01`, with `onetrip slots rebalance --partitions ...` started 3 s into the load. Other work kept the load
average between 90 and 156 during the moves, and that explains most of the spread. Each move took 58 to 66 s. Every
run passed its checks with no failed command.

| Run | Cold writes: mean, p99 in floors | Slowest write | Cold reads: p99 in floors |
| --- | --- | --- | --- |
| No move, 30 s | 1.10, 1.32 | 221 ms | 1.31 |
| 5 to 8 | 1.14, 1.60 | 699 ms | 1.58 |
| 5 to 8, load average up to 156 | 1.23, 1.97 | 686 ms | 1.97 |
| 5 to 8 | 1.13, 1.44 | 495 ms | 1.44 |
| 8 to 5 | 1.14, 1.62 | 654 ms | 1.60 |
| 8 to 5 | 1.08, 1.24 | 466 ms | 1.23 |

In the worst run the hot classes were just above 2 floors: 2.02 for writes, 2.03 for reads, 2.14 for the hottest key.
The last pass of a batch, from the settled fence to the import, took 142 to 160 ms in the five that were looked at.

One slot of 1,000,000 keys, on ring7 with 2 nodes a site, under a sequential `INCR` in that slot: 22 s to copy and 23 s
to delete. The last pass took 0.76 s, the slowest `INCR` 0.96 s, and none failed. The comparison reads both snapshots
whole, so a slot of about three million keys would reach the request timeout. Tracking changed rows would remove that
limit, at a cost to every write.

## What was harder than expected

- **A barrier against a replaced incarnation.** The first plan was to compare the replier with the reader's
  configuration. That is not enough: the reader, the old incarnation and f-1 others can all be unaware of a successor
  that already votes. So a successor now waits until f+1 other members know of it.
- **A read of several slots.** If one slot is fenced under it, later commands on its other keys still run, and a
  repeated read would see them. Holding those commands always would serialize pipelined `MGET`s, and one operation for
  each slot would multiply the cost of a large one. The read is refused in that case.
- **`DBSIZE`.** Rows exist in two partitions for a few seconds. Key counts for each slot would enlarge every checkpoint
  header. Instead each partition subtracts a scan of the slots that it was not asked for, which are normally empty.
- **A delayed import.** A timeout does not stop a write. Numbered steps of a random attempt, checked against marker rows,
  make resending safe, and let the last step be pipelined behind the rows.
- A panic inside the sweep's scan callback surfaced as a leaked Pebble iterator at `Close`, and was first blamed on the store.

## Left open

If the coordinator fails after the fence, its successor empties the batch at the destination and copies it again while
it is paused. `TestHandoverFinishesDespiteKillsAndPauses` loses nothing, but commands can be refused in that time.
