# Transactions across partitions: the protocol

## Problem

A cart over several partitions must be atomic and strictly serializable in one round trip, also on hot counters. The planned design gave all
pieces one timestamp and exchanged their inputs inside each site. Its weak point was a partner without a majority: a waiting piece held the
stable position, and with it the checkpoints, the truncation of the log, the end of epochs and the token bound. Ten minutes at 30,000 writes/s
are 18 million unstable proposals of at least 256 bytes each. `docs/transaction-safety.md` has the rules that were built.

## A partner without a majority

Only the last option was built. The others were rejected by reasoning.

| Option | Verdict |
| --- | --- |
| Abort after a timeout | Unsafe. The partner's piece may have committed, and one site may have answered. |
| Wait, and keep the unstable log | Over 4 GiB in ten minutes, and a restart replays all of it. |
| Two-phase commit with lock rows | Two round trips, and about four carts a second on a hot key. |
| Lock rows and a logged decision, with a shadow state that runs ahead | Keeps each log self-contained, but executes everything twice, and every read needs the shadow state. |
| A proposal that suspends the piece at all replicas | Some replicas may have executed it already, so it cannot change a result. It then needs no agreement. |
| Each replica suspends on its own | Chosen. The piece and its successors become rows, and the stable position passes them. New requests on their keys are refused, which bounds their number. |

The price is that a store with such rows is no exact snapshot. Comparisons, reads without keys and slot migrations must refuse it.

- The token bound is read by position. Capturing it in each suspended row fails, because the store can discard a token that a late predecessor writes.
  The row already keeps two bounds, so one global proposal may pass, and the sweep proposes no further one. That needed no change of the format.
- The table of key owners keeps one element for each arrival since the oldest pending proposal: 432 MB in ten minutes. It is now compacted.
- A proposal on several slots joined the queue of every slot-wide proposal, so one suspended script would have blocked all sweeps and carts.
  It now joins only those of its slots. A sweep also omits its blocked keys.

## Other changes to the plan

| Planned | Built | Why |
| --- | --- | --- |
| The router queries positions, and retries | The replicas send each other offers, and retry | One hop instead of two. A piece stays an unfinished request across attempts, so rule 8 pipelines a connection with no new mechanism. |
| Subscriptions to inputs | A push, and repeated queries | A producer keeps no state for a consumer, and every loss has one repair. |
| Ask the partner at another site | Ask a peer, which asks its partner | Nodes of different partitions and sites have no link. Peers also answer from memory when no replica of the partner runs. |
| An input is stored when it is published, and a void deletes it | It is stored when its piece takes effect | A waiting piece can compute it again. |
| Refuse offers that differ by 250 ms | Step the protocol clock that is behind | Partitions exchange no probes, and slew by 0.05%, so one minute of difference would refuse carts for 33 hours. |

## What the simulator found

Its seeds run two or three partitions with independent faults.

- Resolving a void piece before it led its queues left an element there. A snapshot then made the piece pending again, with two elements.
  It crashed one replica, and probably blocked another for good. A void piece now waits for its turn.
- "A majority's stores have the result" was too weak a floor. In one of 600 seeds all three replicas ended with a piece suspended and its input collected,
  evidently by snapshots from a store that was further ahead but less complete. The floor now also stays below the suspended pieces of every current store.
  Snapshots are not checked for that, so a replica that is cut off from both its peers and its partners, and later is the only source, remains a gap in the liveness argument.
- Letting early votes clear a piece survived 80 seeds as a mutation. The rule stays, since the proof uses the frontier.

After those changes, 2,010 consecutive seeds passed.

## Measurements

Three sites with two nodes each, and the load, shared four cores of a busy machine; stolen time was 0.8%. Partition 0 took 30,000 `SET PX 20000` and `INCR` a second, without tokens,
beside 1,000 carts a second on distinct keys. Two of the three nodes of partition 1 were killed for ten minutes. One run:

| | Result |
| --- | --- |
| Median write in the other intervals of 10 s | 130 to 138 ms; 132 before |
| Resident memory of a node | 544 to 599 MiB after 30 s, 619 to 696 MiB after 600 s |
| Refused at the start of the outage | 14,305 writes, with `-OVERLOADED`. Two shorter runs had 26,029, before a wait for an input stopped counting as lag, and 2,188 after |
| Refused after about 460 s | 138,000 writes within 20 s, with latencies up to 2.6 s. The logs show nothing. Other load on the machine is possible, but was not shown |
| After the return | Carts resumed within seconds, and the digests agreed |

The cause of the refusals at the start is not established. It is not the throttle following a refused piece, which the router excludes.
A later run of 13 s at the same rates, with round trips of 128 ms and the carts on connections of their own, refused no such write. The slowest took 600 ms.
The node simulator refuses such writes [only on a connection that also sends carts](../bugs/partner-outage-spreads.md#open).

| Crash of the carts' site on ring7, three partitions | In flight | All decided after |
| --- | --- | --- |
| Simulator of the core, without processing time | 10,000 | 795 ms |
| Node simulator, including a read of all seats | 1,000 | 485 ms; 364 ms if only the node crashes |
| The same with 10,000 sent in 100 ms | 2,237 took effect; admission limits those in flight | 803 ms |
