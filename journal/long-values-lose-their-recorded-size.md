# A pipeline on long values was refused by the node that had just written them

**Found by** a model that tested [the charge for another node's long values](long-values-of-another-node.md).

**Symptom.** Three idle sites had two nodes each, on four cores. A node wrote 400 values of 1 MB that its neighbour stored, and one connection pipelined 800 `APPEND`s or `EXPIRE`s on them.
After plain `SET`s all succeeded. If each value was written by an `MSET` with a second key, or if its `TTL` had been read, 52% to 68% got `-UNKNOWN` or `-OVERLOADED`, in 4 of 4 pipelines.

**Cause.** The size of a write of several keys goes to [a second table](long-write-slows-counter.md), which `queueOperations` reads only for commands that return values. A build without that table passed the `MSET` case.
Independently, `writeBatch` replaces a key's recorded size by the length of any read's reply, even one that does not contain the value.

**Fix.** The second table is removed. Only one write in flight for each key is charged its size, so a counter no longer needs it.

**What remains.** As at c749b63, the size is recorded only under the key with the lowest hash. Recording it under every key would slow the writes after an `MSET` of many short values. No fix was tried for the short reply.

**Tests.** `TestLongValueOfTheFirstKeyOfAMultiKeyWriteLimitsWrites`. `TestLongValuesFromMultiKeyWritesLimitWrites` and `TestLongValuesLimitWritesAfterShortReplies` are expected to fail.
