# A small idle node refuses half of a bulk load

**Found** by a model that tested the clients. 387382e has it too.

**Symptom.** With the heap limit of a node of 256 MiB, one connection pipelined 20,000 `SET`s of 2,000 bytes. Over 10,000 got `-OVERLOADED`.

**Cause.** The router refuses requests beyond an eighth of the heap limit, here 18 MiB. A connection's limits did not follow the heap, and allowed 20 MiB.

**Fix.** A connection counts its operations as the router does, and pauses at half of that bound. All 20,000 then succeeded, in both of two runs.
Several such connections together can still reach the bound, which is a lack of memory.

A model that tested this still had up to 62% of one pipeline refused: `STALEGET`s with a few `SET`s among them, or overlapping `MGET`s of 100 kB. The router holds an answered request behind an unanswered one,
and the parts of a split read beside that read. A connection now releases its count in arrival order, and counts those parts.

**Cost.** Below a heap limit of about 600 MiB, one connection has fewer bytes in flight. One slow command pauses it once the commands behind that reach the limit: about 18,000 short ones on a node of 256 MiB.

**Tests.** `TestPipelineStaysWithinTheRouterBoundOfASmallHeap`, `TestAnsweredRequestsBehindAnUnansweredOneStayWithinTheRouterBound` and `TestPartsOfSplitReadsStayWithinTheRouterBound` in `internal/server`.
