# Carts get -NOQUORUM although every partition has a majority

Row O4: `carts_give_noquorum_without_fault` and `node_failure_refuses_carts_elsewhere`, found by a model that tested under load. Models that tested the clients and the core later found
`mixed_pipeline_gets_noquorum` and `short_pauses_refuse_pipelined_scripts`.

## Causes and fixes

1. **Suspension was taken for a partner's outage.** It must start after 950 ms, because of rule 17, so it cannot follow the round as the table of bugs proposed. But it changes no result, and need not refuse anything.
   Requests now queue behind suspended proposals, and are refused only once the first of those has not moved for five rounds, which is a failover.
   On long links a real outage is thus refused later, after up to 3 s, and more writes get `-UNKNOWN` before that.
2. **An offer timed out after a constant second,** also while the partner failed over, or worked through the same connection's earlier pieces. It now has the same five rounds, and each input of the partner extends them.
3. **An offer's margin stopped growing at about 16 ms.** Where a hop took longer, no round could issue its pieces: 58,685 were unissued for 1,000 transactions, and 4 are now. The margin includes the recent peak delay of offers, as in 0f74655d.
   That adds up to 20 ms to a cart on busy processors.
4. **Nothing bounded a chain over many keys.** As in 0f74655d, a rising share of pieces is refused on a key that is behind. The range is now one to two rounds instead of 100 to 300 ms, and applies only while the partners
   send inputs, so that a stall is not taken for a backlog.
5. **A request that timed out behind executing pieces got `-NOQUORUM`.** It gets `-OVERLOADED`.

The longer query interval of 0f74655d was left out, since the tests have no error without it.

| Test | Before | After |
| --- | --- | --- |
| `TestChainOfTransactionsBeyondCapacityIsOnlyRefused`, 1,000 transactions | 487 `-NOQUORUM`, 6 `-UNKNOWN` | 394 `-OVERLOADED` |
| `TestFailoverOfPartnerOnLongLinksRefusesNoCommandElsewhere`, 400 commands | 104 `-NOQUORUM` | 20 `-OVERLOADED` |
| `TestPipelineOfAlternatingHoldsAndCartsGetsNoError`, 2,000 calls with syncs of 8 ms | 1,463 `-NOQUORUM`, 19 `-OVERLOADED` | 1,447 `-OVERLOADED` |

## The second set of fixes

After those, `carts_give_noquorum_without_fault` gave 2,498 `-NOQUORUM` and 18,051 `-UNKNOWN` at 26,000 writes/s, and a pipeline that alternates holds and carts advanced by one pair for each negotiation.

6. **Queries starved the exchange.** Every pending piece asked its partner and a peer for inputs each 50 ms, although only the head of a queue can get one. A queue of 400 pieces then executed 15 a second instead of 230.
   The interval of a piece that does not lead its queues now quadruples, up to 500 ms. `TestHotCartsOnBusyProcessorsAreOnlyRefused` had 305 `-NOQUORUM` and 393 `-UNKNOWN`, and has none.
7. **Writes were proposed behind a chain that outlasted their timeout.** A request that is no piece now stays unassigned while a queue of its keys is two rounds behind, or proportionally less if it has used part of its timeout.
   After half of that it gets `-OVERLOADED`. Test: `TestWritesBehindABacklogOfTransactionsAreOnlyRefused`.
8. **The first suspension looked like an outage after 50 ms,** since its wait counted from its decision. It now counts from the last advance of the stable position. Test: `TestSuspensionOfAMovingQueueIsNoOutage`.
9. **A piece could not offer behind an unassigned request.** It now does, and assigns up to 16 such requests just below its own timestamp. `TestPipelineOfAlternatingHoldsAndCartsGetsNoError` takes 0.3 s without an error.
10. **A pipeline alternated between the lanes.** A request cannot name a predecessor in the other lane, so it waited a round trip, and a partner's exclusion moves single pieces.
    A request that has waited for a round now follows its predecessor to the retry lane. `TestShortPausesOfTwoSitesRefuseNoPipelinedScriptElsewhere` had 370 `-OVERLOADED`, and has none in eight seeds.
    Moving only pieces made it worse, with 442 to 1,052.

No message or result of execution changed.

### Cost

While a piece is pending, each other request costs one lookup for each key before its proposal. During a partner's failover, a write on a blocked key can take a round longer, since it is proposed afterwards.

### The suspected regression of 8006f5c9

The node simulator shows the script's errors with nine nodes that each lose 60 to 75% of their time in stalls of 10 to 30 ms. These are the sums of four such loads, of 12,000 to 26,000 writes/s for 4 s, with one run each.

| Code | `-UNKNOWN` | Range of the four | `-NOQUORUM` |
| --- | --- | --- | --- |
| The parent of 8006f5c9 | 3,970 | 177 to 2,495 | 53,289 |
| 8006f5c9 | 1,138 | 0 to 441 | 1,121 |
| 6a67d0c6 | 6,196 | 84 to 3,187 | 2,890 |
| With fixes 6 to 8 | 56 | 0 to 49 | 36 |

So these runs do not show that 8006f5c9 added `-UNKNOWN`: the schedule changes the count more than the commit does. Its mechanism was real, and fix 7 removes it.

## The third set of fixes

11. **A committed write got `-UNKNOWN` 0.5 s before its client's deadline,** at the replica's timeout of 2.5 s. Every traced unknown write was committed, and only waited for its turn.
    It now waits until the client's deadline, and gets no further attempt. A seal starts as before. The cost is that such an `-UNKNOWN` comes 0.5 s later, as the manual already said.
    Test: `TestCommittedPiecesWaitUntilTheClientsDeadline`.
12. **A read that timed out behind other connections' pieces got `-NOQUORUM`.** It gets `-OVERLOADED`. Test: `TestReadsBehindABacklogOfTransactionsAreOnlyRefused`.

The table has `TestOverloadWithATenthOfCartsIsOnlyRefused`, with one run of each seed. Neither of the two attempts was kept.

| Code | Seeds with `-UNKNOWN`, of 1 to 6 | `-UNKNOWN` | Writes, thousands |
| --- | --- | --- | --- |
| Before | 5 | 86 | 228 |
| Attempt A | 5 | 55 | 237 |
| Attempt B | 4 | 44 | 176 |
| Both attempts | 2 | 36 | 183 |
| Fix 11 | 0 | 0 | Similar to before |

Fix 11 also had none in seeds 7 and 8, but 30 and 257 in two of seeds 9 to 12, which were not run before it.

- Attempt A measured the interval between two queued pieces of a key, and withheld an offer while twice the predicted wait exceeded the remaining time. At the onset nothing has executed, so there is no measurement yet.
  Later unknown writes were mostly retries with under a second left, behind short queues.
- Attempt B refused those retries, by the rule for slow links, for 2.5 s after each refusal of a piece. That cost a quarter of the writes, and left the onset.

## What remains

- A replica notices a backlog only a round trip and 200 ms after the rate rises. If the carts that it has admitted by then need over 3 s, the last get `-UNKNOWN`, and so do some writes that follow at once.
  Later commands of those connections on the same keys get `-NOQUORUM`. That takes exchanges of about 5 ms and more.
  Expected to fail: `TestBurstOfTransactionsOnSlowExchangesIsOnlyRefused` and `TestOverloadWithATenthOfCartsIsOnlyRefused`.
  A window from the measured delay of offers was considered and not built. That delay was under 3 ms where a queue advanced every 4 to 8 ms, and one pause would refuse pipelines that succeed today.
- `carts_give_noquorum_without_fault` still fails. Three runs on four cores of a busy machine ended with 1 `-UNKNOWN` at 12,000 writes/s, 1,580 at 16,000 and 5,118 at 20,000, and at most 688 `-NOQUORUM`.
  A trace of one shows a cycle: a drained queue admits every cart for 0.8 s, and those 210 then execute at 80 a second. Stalls had raised the round, and so the limit, from 200 to 330 ms.
  The next attempt should derive the limit from the round trip alone, and raise the admitted share gradually after a backlog, but not after a failover. Neither was built.
- Fix 9 does not apply to a script between two carts, which needs a microsecond of its own, nor at a site with a delegate.
- `TestFailoverOfPartnerOnLongLinksRefusesNoCommandElsewhere` is expected to fail on `-OVERLOADED`, from the window of 32 pieces on a key that is behind.
  The failover showed in the core simulator only under `fast-quorum`. Two scenarios of the node simulator under `auto` did not show it.
