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

## What remains

- `carts_give_noquorum_without_fault` still fails, one step later. In one run each on four cores, 05be01f4 gave 37,101 `-NOQUORUM` at 20,000 writes/s, where this code gives only 19,859 `-OVERLOADED`.
  At 26,000 it gives 2,498 `-NOQUORUM` and 18,051 `-UNKNOWN`, with up to 8,965 suspended proposals. The script never reached that step with 05be01f4.
  Fix 1 probably turns refusals into unknown outcomes there, since writes of one slot now queue behind a suspended chain that still moves. The next attempt should refuse those with `-OVERLOADED` while the partners send inputs.
- On real processes `node_failure_refuses_carts_elsewhere` passes, and `mixed_pipeline_gets_noquorum` has 1,401 `-OVERLOADED` of 4,000 and no other error.
- The last two tests require that only `-OVERLOADED` occurs, and are expected to fail on that. In a failover it comes from the window of 32 pieces on a key that is behind.
- A pipeline that alternates holds and carts on one key still advances by one pair for each negotiation. A piece could offer behind an unassigned request only if that request got a timestamp between two scheduled pieces.
- `TestHotCartsOnBusyProcessorsAreOnlyRefused` and `TestShortPausesOfTwoSitesRefuseNoPipelinedScriptElsewhere` are still expected to fail.

The failover showed in the core simulator only under `fast-quorum`. Two scenarios of the node simulator under `auto` did not show it.
