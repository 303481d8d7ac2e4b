# A pipeline of writes on another node's long values was refused

**Found by** a model that tested [a change to a connection's charges](long-write-slows-counter.md).

**Symptom.** Three idle sites had two nodes each. A node wrote 200 or 300 values of 1 MB that its neighbour stored. One connection then pipelined two `APPEND`s or `EXPIRE`s for each.
In 4 of 4 pipelines, 22% to 54% got `-OVERLOADED` or `-UNKNOWN`. None did before that change, or on the node's own partition.

**Cause.** A node knows the stored lengths of its own replicas only. For other keys it has the sizes of the values that it has recently read or written, and writes were no longer charged those.

**Fix.** One write in flight pays the recorded size of its key. All 400 writes of each pipeline then succeeded, in about 4 s.

**Cost.** A connection has about 32 keys in flight whose recorded size is 1 MB, even if their values are short by now.

**Test.** `server.TestRecordedSizesLimitWritesOfAnotherNodesLongValues`.

## What remains

A node has no size for a value that was written elsewhere, or that has left its table of 4,096 entries. When another site had written the values, 154 of 400 `APPEND`s got `-UNKNOWN`,
and 322 of 400 `EXPIRE`s got `-OVERLOADED`, on four busy cores. A fix would send the stored lengths back with the replies, which changes the router's messages.
`server.TestUnseenLongValuesOfAnotherNodeLimitWrites` is expected to fail.

The size could also be [missing at the node that wrote the value](long-values-lose-their-recorded-size.md).
