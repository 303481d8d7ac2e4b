# Pub/sub and keyspace notifications

## Problem

Nothing could push a seat change to a browser. A node has only some partitions, replicas execute different keys in different orders, and a replica can crash,
replay its log or install a snapshot. A subscriber must still get each event once and in its key's order, or be disconnected.

## Options

| Option | Verdict |
| --- | --- |
| Broadcast `PUBLISH` between nodes, outside the log | Not built. It saves half a round trip, but is not atomic with a hold, and a lost frame is silent |
| Derive events from checkpoints | Not built. They lag by the stable position, coalesce writes, and lack the command's name |
| Always retain events, so that another site can bridge a crash | Not built. Every replica would pay without a subscriber |
| Record at execution, and send all key events to each node that needs any (da8479f2) | +21% CPU at that node for all seats, and +11% for all `del` events |
| The same, filtered by slot and event name at the replica (chosen) | +22% and +9%; 2 to 3.5% if nothing matches |

## Design

- **Recording.** Events are discarded and committed with the executor's entries, so rollbacks, attempts with undeclared keys and repeated tokens need no rules of their own.
- **Start.** A replica passes a read barrier before it serves a feed, so a replay sends nothing. A subscription is acknowledged once each partition has confirmed a filter that covers it.
- **Change of replica.** The successor reports the highest position that it has executed. The cut is the higher of that and the highest delivered position. The old stream delivers
  through the cut, and ends when its checkpoint reaches it. No set of delivered events is needed. A draining node waits until its readers have moved.
- **Slot migration.** A feed sends its slot table once its checkpoint is in that table's epoch. Events of the destination wait for that. A new partition joins only if a barrier shows it without slots after its feed is open.
- **Gaps.** Anything else disconnects all subscribers of the node, since any partition's transaction may publish on any channel.
- **Order of a channel.** A transaction declares its channels as conflicts, but only in its own partition. One order across partitions would need a second participant for each hold.
- **`notify-keyspace-events`** is a replicated row. As a setting of one process, it would be lost at a restart, and a load balancer would separate it from the subscriber.

## Measurements

Seven local sites, their clients and the benchmark on three shared cores, so the figures are noisy. The booking workload ran at 6,000 writes/s, with one subscriber at each of three nodes.
Each figure is the CPU of those nodes over that of three others, as the geometric mean of two runs of 9 s with the groups exchanged. Stolen time was 0 to 2.2%.

| Subscription | Messages a second | Unfiltered | Filtered |
| --- | --- | --- | --- |
| The seats of a show without changes | 0 | | +2.3%, +1.9%, +3.5% |
| `__keyevent@0__:del` | About 6,000 | +12.1%, +10.5% | +8.7% |
| `__keyspace@0__:*:seat:*` | About 20,000 | +23.8%, +21.8%, +20.1% | +22.5% |

A profile of the last row had only 6% in the feed and its dispatch. The rest is probably thread wake-ups and socket writes: feeds run on goroutines, not on fibers, and send every 3 ms.
Moving them to fibers is the next step. Neither the peak throughput with a subscriber nor the cost without one was measured.

## Wrong guesses

- An index by literal prefix seemed enough. But 10,000 patterns of the common form `__keyspace@*__:{show}*` share theirs, and took 3.1 ms for each event. By their rarest infix they take 3.9 µs.
- The filter at the replica gained less than expected for a subscriber that receives many events. Its main use is that a node with few subscriptions no longer receives the whole cluster's events.
- The cut assumed that a checkpoint implies execution. A suspended piece executes later, so the feed's checkpoints now stay below it.
- The differential test found that Redis sends `expire` before `set` for `MSETEX`, and only `del` for a `SET` or `INCREX` with a past deadline.
