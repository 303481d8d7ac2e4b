# Pipelines of small `STALEGET`s got `-OVERLOADED`

**Found** by a model that reviewed [the time slice of stale reads](reads-stall-the-loop.md).

**Symptom.** Eight connections each pipelined 100,000 `STALEGET`s of two keys, with no fault. 311,595 were refused. The second release refused none.

**Cause.** After the end of a slice, the rest of the inbox, up to 65,536 operations, entered a queue of 16,384.

**Fix.** That queue takes as many operations below 2 KiB as the inbox. The same load now gets no error, and another client's slowest write took 0.2 s.

**Cost.** Up to four times as many small operations wait, each still for at most 1 s.

**Test.** `partition.TestQueueTakesAsManySmallStaleReadsAsTheInbox`.
