# A long pipeline across partitions on common keys is mostly refused

Open. **Found** by a model that tested the clients. Release 05be01f4 does the same.

**Symptom.** On an idle cluster with round trips of 100 ms, one connection pipelined `MSET a 1 b 1 c 1 d 1`. None of 500 got `-OVERLOADED`, but about 1,400 of 2,000 did.
Alternating `MGET` and `INCR` on such keys was also refused, from 800 commands. A pipeline is [promised](../../docs/client-reference.md#deadlines) to be slowed down without errors.

## Cause

A connection keeps 512 commands on several slots in flight, which equals the replica's `InitialPieceWindow`. But the pieces on one key execute one after another, and the replica narrows its window to 32 once that key's queue is 100 ms behind.
In the node simulator, the first refusal came with 508 pieces in flight, 87 recently executed and a queue that was 102 ms behind.
Each refusal frees the connection's capacity for the next command, which is refused too. So the rest of the pipeline is refused within about 20 ms.

The connection's limit of 512 does not count an `MGET`. With alternating `INCR`s, the replica refused from 575 pieces in flight and 62 recently executed, which exceeds its wide window too.

## Attempt

I applied the connection's [window for publications](pipelined-publications-are-refused.md) to every command that the limit of 512 counts. These are single runs in the simulator, with 0.5 ms between the nodes of a site:

| Pipeline | Today | With the attempt |
| --- | --- | --- |
| 2,000 `MSET`s on common keys | 1,399 refused | None refused, in 1.6 s |
| 500 `MSET`s on common keys | 0.39 s | 0.78 s |
| 500 `MSET`s on distinct keys | 0.12 s | 2.2 s |
| 1,000 pairs of `MGET` and `INCR` | 674 commands refused | The same |

I dropped it, because it delays ordinary pipelines of carts, and every command behind them on a shared connection.

A fix probably needs a window for each key in the connection, which also counts an `MGET` that becomes a transaction. A wider window in the replica [gave `-UNKNOWN`](service-resumes-late-after-pauses.md#at-a-distant-site) under overload.

## Tests

`nodesim.TestPipelineOfWritesOnCommonKeysInTwoPartitionsGetsNoError` and `TestPipelineOfWritesBetweenReadsOfTwoPartitionsGetsNoError` are expected to fail.
