# Review of the fixes of outages

A model reviewed 2299a06c, 119867d3, 64242562, 278917ea and d7887da2, and tested 555af6c6 on real processes. It found no lost write, split transaction, wrong order, hang or new refusal that they cause.
The machine was shared, with about 20% stolen time. No run had more than five sites. "Mixed" is a cluster of 05be01f4 in which about half of the nodes were upgraded.

## What held

| Load | Faults | Result |
| --- | --- | --- |
| Appends, tokens, holds with refunds and carts on moving slots | A partner pauses again and again, and the source's or destination's coordinator is killed | Three runs, one of them mixed, with 1,071,000 acknowledged writes and 290 batches. Each write took effect once and in order, 349,000 repeated tokens returned their replies, and every refund arrived. In the unmixed runs, batches arrived during most outages |
| A batch arrives while a transaction on other slots is suspended | The partner loses two of three disks, the source restarts, and the cluster is salvaged and restored | Three of three runs kept every write and token, and whole transfers |
| Pipelines of writes, tokens, reads and carts on four shared keys, from three of five sites | None, or the other sites are killed or paused | Every reply matched the final values, the connection's order and real time. Two mixed runs had no error |
| Pipelines of holds, `EXPIRE seat 0`, `PEXPIREAT`, `GETEX` and reads of the counters, also across partitions | None, pauses or kills | Five runs, one of them mixed and one with local reads, released 15,140 holds. Each was refunded once, no read was stale, and `verify` passed |
| Random pipelines against an exact model | Moves, a partner's pauses | 82,059 replies matched. A rolling upgrade had 26 mismatches in 86,937 replies, all on connections to nodes that still ran 05be01f4 |
| Recorded histories of dense pipelines | Moves, stalls, a partner's outage, a rolling upgrade | No violation of durability, atomicity or strict serializability. Subscribers saw messages out of order in the mixed run, as they do in 05be01f4 |

Refusals were compared with the parent of 2299a06c. Alone on eight cores, neither build had an error at about 900 commands a second while sites were killed, and neither had one in the node simulator.
With three clusters on those cores, both overloaded. With 30% carts and paused sites, both then gave healthy sites thousands of `-NOQUORUM` and some `-UNKNOWN`, which is [the known overload of carts](../bugs/carts-get-noquorum-with-a-majority.md#what-remains).

Only 278917ea changes execution, and it depends on the payload's cluster version. The others change no message or file.
Eight of the fixes' tests were run with the fixes disabled together, and each failed. The original scripts for fenced slots, slow syncs and carts during a node's failure pass.

## Changed tests

| Test | Verdict |
| --- | --- |
| `TestWaitingCartBlocksNoMovingSlot` | Sound. The old one also moved slots to the failed partition, which cannot serve them. The new one fails without the fix, and a batch with a blocked key has its own expected failure |
| `TestSyncsJustAboveTheSilenceTimeoutGiveNoLastingUnknownOutcome` | Sound. It has the same limits, and subtracts only the about 5,000 commands that the load never sent. But it allows 150 `-UNKNOWN` and 150 `-NOQUORUM`, and four seeds had 8 to 145 and 2 to 56. The new `TestOnsetOfSlowSyncsGivesOnlyOverloadRefusals` expects to fail on those |
| `TestUnseenCountersCostAPipelineOneRetry` | Its deletion lost a check, since no replacement counts attempts. It is restored, with a state machine that accepts a slot key. It requires at most three attempts, and expects to fail on its original limit of two |
| The tests of hot carts, alternating pipelines and short pauses | Stricter: three expected failures became requirements |

## What remains

- Immediate expiries can still be refused during a failover. One of two runs with paused sites had 145 `-OVERLOADED` in 16,929 replies, on busy cores. The mixed run, in cluster version 1, had 7,300 `-NOQUORUM` in 19,023.
- A connection that only reads can get "an earlier write of this connection on the same key has an unknown outcome". That showed 15 times on one connection; the three that were examined followed a pause of its node.
  Its read-only transactions also got `-UNKNOWN`, so the router probably counts them as writes. These commits do not change that code, and it was not repeated.
