# A write behind a long chain of reads is refused on long links

**Fixed.** **Found** by a model that reviewed the [fix for chained reads](chained-reads-are-refused.md#the-fix), which caused it. No release has it.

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

**Fix.** A deferred write has the reads before it merged at once. It then waits for that transaction, and for at most one earlier merged read. The script then had no refusal in eight pipelines
at 600 ms, which took 1.3 s, or at 240 ms with a node down, which took 1.0 s. Converting the chain once the write has used half of its time was rejected, since that builds the long chain again.

That made a second defect of the first fix frequent. A merged read has the index of its last member, which is above that of a deferred write. If such a write was refused as moved before the read's last piece replied,
that reply refused it as overtaken. The slot migration's process test failed so in 3 of 9 runs. `mustFollow` now knows the merged read that a write follows.

**Cost.** Reads that a watch would have answered become a transaction, as they did before the first fix.

**Tests.** `nodesim.TestWriteBehindALongChainOfReadsGetsNoErrorOnLongLinks` and `router.TestLatePieceOfAMergedReadRefusesNoMovedWriteBehindIt`.
The router's test of a write behind watched reads now checks a write behind merged ones, since the former state no longer occurs.
