# A write behind a long chain of reads is refused on long links

**Open.** **Found** by a model that reviewed the [fix for chained reads](chained-reads-are-refused.md#the-fix), which caused it. No release has it.

**Symptom.** A client pipelined `MSET a 1 b 1`, 20 times `MGET a b`, and `SET a 2`, while another site wrote `b` 20 times a second. Some pipelines had one `-NOQUORUM` or `-OVERLOADED`, although a majority served.
These are eight pipelines each, on real processes at three equidistant sites:

| Round trip | Fault | Pipelines with a refusal | Duration | Before that fix |
| --- | --- | --- | --- | --- |
| 500 ms | None | 0 | 1.0 or 2.1 s | Not run |
| 600 ms | None | 5 | 1.3 or 1.9 s | No refusal, 0.6 s |
| 240 ms | One of the two nodes of the client's site is down | 3 | 1.2 to 1.8 s | No refusal, 0.6 s |
| 300 ms | The same | 3 | 1.5 to 2.2 s | Not run |

Since 7f8b2557 the refusal is `-OVERLOADED`: 4 of 8 pipelines had one in each of the second and third cases. Pipelines with 10 `MGET`s had none in the third.
On `ring7` with such a node down, three tested sites had none either, and took at most 0.93 s.

**Cause.** The deferred write waits for a preliminary read, the snapshot and the merged read. At a site without its replica each of them takes two round trips, and the watch a further one.
A write must start within 1.9 s, less the time for forwarding.

| Not built | Reason |
| --- | --- |
| Convert the chain instead of merging it once the write has used half of that time | On busy processors or behind a slot move, that builds the long chain which the fix avoids |
| Merge at once if a write is deferred and a read needs a preliminary one | It saves one of the three steps, but not behind an earlier merged read |

**Test.** `nodesim.TestWriteBehindALongChainOfReadsGetsNoErrorOnLongLinks` is expected to fail.
