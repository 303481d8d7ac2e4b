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

The node simulator had 35 nodes on ring7, 8,000 writes a second on 100 shows, and four times the CPU costs. A cell has mean / p99 in floors, of one seed. The later code also has other changes, to flow control and routing,
and each run places the shows differently. So only differences above about 0.05 / 0.5 mean anything.

| Case | Before: no carts; a tenth | After all changes of this entry |
| --- | --- | --- |
| No fault | 1.084 / 1.33; 1.096 / 1.35 | 1.085 / 1.33; 1.097 / 1.35 |
| Six nodes stall for 10 to 50% of the time, 20 ms on average | 1.18 / 2.56; 1.26 / 3.35 | 1.17 / 2.31; 1.24 / 2.62 |
| Four sites have a node that falls seconds behind | 1.14 / 1.69; 1.18 / 1.90 | 1.15 / 1.90; 1.20 / 2.37, with 100 refusals instead of 1 |

That load has 150 pieces a second at a node, and the machines have 2,000, so the old queries kept up. With 900 and the relay as the only change, the wait for order at the healthy replicas of those four sites fell from 26 to 75 ms to 12 to 69.

**Relays gain nothing against stalls of 20 ms,** which are shorter than the path from another site. With 900 pieces a second, that wait was 26 and 32 ms without the early subscription, and 30 and 34 with it, in two seeds.
With 1,450 pieces a second, single runs were worse after the changes: 1.83 and 1.86 floors against 1.68. In the first, a node that stalls for half of the time had 50% more work by the placement, and fell seconds behind. I did not repeat them with equal placement.
With stalls of 60 ms that wait was 40 before the relays, and 32 with them. On 35 machines, before an overload began, it was 9 to 55 ms at replicas without a backlog, and a node took 200 to 2,000 inputs a second from its peers.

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

## What a write behind a cart waits for

| Wait | Can it go? |
| --- | --- |
| The cart's outcome | No. A hold replies with its counter's exact value, and a read returns it |
| The partner's decision, and so the closes of its seven origins | No. A hot key thus waits for the slowest of 35 origins instead of 7. Only an origin that closes ahead avoids that |
| The reports of third partitions | Now in parallel with the forecast |
| The forecast's batch | Only by forecasting at the frontier, about 70 ms before the decision. Every write on a hot key would then be evaluated twice, for an estimated 5% of a node's CPU. Not built |
| The assembler's results | No write waits for them. They hold the stable position, which delays only checkpoints and a token's retry. Flow control does not count a wait for a partner |

## Other changes

- **A stalled partner with a majority gave `-NOQUORUM`,** as during its census. A replica that gets an old query now says whether it has a majority and is not itself stalled by a partner without one. The refusal is then `-OVERLOADED`.
  Waiting instead would hold the other replies of those connections for seconds. Test: `TestRuleX14RefusalSaysWhetherAPartnerLacksAMajority`.
- **The window of a hot key was nearly always at its small size,** since it measured the backlog from the frontier, which is 60 to 80 ms ahead of the decided position. Separable pieces now use the latter.
  For pieces that exchange rows, that gave `-UNKNOWN` in 11 of 12 seeds of `TestHotCartsOnBusyProcessorsAreOnlyRefused`, so they keep the frontier.
- **A cart with a token gets its reply after its assembler fails.** Another piece shows that it has executed, so the router reads the token's record by a duplicate. A single duplicate was often refused by the hot key's window, so it is repeated.
  `TestCartWithATokenGetsItsReplyAfterItsAssemblerFails` had 108 `-UNKNOWN` in 400 carts. Sending all results to every participant would cost each cart, and would also cover carts without a token.

## Tests that changed

- `TestRuleV7AppliedPieceSurvivesSuspensionAndRestart` drops the assembler's messages to get applied pieces. Its earlier timing relied on the producer's wait for reports. Its assertions and its mutation are unchanged.
- `TestHotCartsOnBusyProcessorsAreOnlyRefused` and `TestUndecidedPiecesAreNoBacklogOfTheirKey` share their bodies with new tests of separable carts.
- The mutations of X9, V3, V6 and V9 name the functions to which their code has moved.
