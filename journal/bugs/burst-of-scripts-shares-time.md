# Scripts of a long burst share results of TIME

Open. Found by a model that reviewed the fix of [row W12](concurrent-calls-share-results.md).

**Symptom.** One connection sent 20 pipelines of 5,000 scripts on one key. In two runs they got 85,574 and 96,328 distinct results of `TIME`. With pipelines of 50, all 1,000 were distinct.
A limiter that names requests by `TIME` counts two such requests as one. Release 05be01f4 gave 5,000 scripts 2 to 11 distinct results.

**Cause.** `TIME` has the millisecond of the time bounds, and the timestamp modulo 1 ms. A burst has the same bounds, so two scripts whose timestamps are a whole millisecond apart get one result.
For the same reason `TIME` can fall by up to 999 µs between two scripts of a connection. In that release it did not fall in five pipelines.

**Why it is open.** One millisecond has only 1,000 results, so a fix must advance the millisecond. That needs a stored time for each key, or a time that the origin assigns with the bounds.

**Test.** `TestScriptsOfALongBurstHaveDistinctTimes`, which is expected to fail.
