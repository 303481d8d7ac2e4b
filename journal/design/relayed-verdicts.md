# Verdicts from another site

## Problem

On 35 machines a tenth of carts raised the wait for order of all writes from 10 to 86 ms, [also at idle replicas](../reviews/write-phases-at-full-size.md#what-stands-in-the-way).
The inference was that a site runs at the pace of its slowest node. The simulators confirm it, for a partner that is late but not silent:

- A replica asked its peers only after a silence of 50 ms, or a wait of half a round. They then relayed for 1 s. Once that worked no query followed, so the relay ended, and the replica waited again.
- A new relay had only later inputs. Each earlier one needed its own query, which a piece sent only at the head of its queue.
- Reports were not relayed. So one late partner stopped every early verdict of its site (V9), and the convoy returned.
- The queries went to all peers in turn, and so did the coordinator's queries for floors. Each started a relay.

## Design

[Rule V10](../../docs/transaction-safety.md#verdicts) has the safety argument: inputs and reports were already facts about a partition. `execution/transaction/relay.go` has the rest, which affects only speed.

| Decision | Reason |
| --- | --- |
| The peer relays, not the partner's replica at that site | That link exists. A node has no connection to other partitions at other sites |
| A peer relays what is new to it, from any source | Relays then chain if the nearest site has the same slow partition, and nothing circulates |
| A query is the subscription | Nodes of cluster version 2 treat it so too. Only the relayed report is a new item |
| It starts once the first missing input is late by the one-way delay, for the two nearest peers | Before that, the peer could not have helped. A partition that is late everywhere must not start six relays at each replica |
| It is renewed while the peer is sometimes first | That needs no estimate of who is slow |
| A report says how far its sender has evaluated, and a replica asks once for each verdict that is missing below that | A piece that was never issued is found only by a query. That happened at the head of the queue, so each stopped a hot key for a tick and two messages. Most other queries were for verdicts that were merely late |

Always relaying from the nearest peer was rejected: it fails if that site has the same slow partition, and costs wide-area bytes without a fault.

## Results

`TestRuleV10SlowPartnersCostOnlyThePathFromTheNearestHealthySite`: five sites 20 ms apart one way, 1,000 carts a second on three hot keys, and the slowest write on one of them.

| Partners that are 300 ms late | Before: ms; queries | After |
| --- | --- | --- |
| None | 83; 26 | 83; 21 |
| One | 324; 252 | 103; 67 |
| One, which is down | 108; 699 | 98; 65 |
| One partition at this site and the nearest | 474; 840 | 105; 114 |
| One at each of four sites | 393; 1,838 | 116; 183 |

## Provisional verdicts

Rule V9 made a producer wait for the reports of all other partitions, and only then forecast and send. So a write behind a cart waited for two messages after the slowest partition's decision.
The producer now forecasts at its own decision, and the consumer checks the reports, which reach it as early. A provisional verdict is no input until then, so the reports, the log and the relays are unchanged.

- With many partitions the consumer may lack a report that the producer has. So each report also says how far its sender has confirmed.
- If no such report has left when the piece leads its queues, its result goes to that consumer too. So an outage of a third partition delays no more than before.

| Simulator, one seed | Wait for order in ms, before; after |
| --- | --- |
| 3 x 5 nodes, half of the holds in carts, 8 ms inside a site; 14 without carts | 35; 30, with 18% more proposals in forecasts |
| Two shows, 12,000 carts a second, 3 ms; and with 20% of stalls at all nodes | 9; 6, and 43; 36 |
| The table above, slowest write: one late partner; one at each of four sites | 103; 92, and 116; 96 |
