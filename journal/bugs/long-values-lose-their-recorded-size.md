# A pipeline on long values was refused by the node that had just written them

**Found by** a model that tested [the charge for another node's long values](long-values-of-another-node.md).

**Symptom.** Three idle sites had two nodes each, on four cores. A node wrote 400 values of 1 MB that its neighbour stored, and one connection pipelined 800 `APPEND`s or `EXPIRE`s on them.
After plain `SET`s all succeeded. If each value was written by an `MSET` with a second key, or if its `TTL` had been read, 52% to 68% got `-UNKNOWN` or `-OVERLOADED`, in 4 of 4 pipelines.

**Cause.** The size of a write of several keys goes to [a second table](long-write-slows-counter.md), which `queueOperations` reads only for commands that return values. A build without that table passed the `MSET` case.
Independently, `writeBatch` replaces a key's recorded size by the length of any read's reply, even one that does not contain the value.

**Fix.** The second table is removed. Only one write in flight for each key is charged its size, so a counter no longer needs it.

**Second fix.** The size was still recorded only under the key with the lowest hash, and only that key was charged, which can be a token.
A write of several keys and at least 8 KiB is now decoded, and each value of at least 8 KiB is also recorded under its own key. Short values are not, so an `MSET` of many slows nothing.
A write that returns no value is charged for all its keys.

Only a reply that contains the value lowers a size now, and only if the size was recorded before that read was submitted. A refusal, or the nil of a `GET` that was pipelined before the `SET`, erased it too.
`TTL` and the like pay the size once for each key, as writes do. Otherwise a pipeline of them on one key would stay at 32 in flight.

Three sites of two nodes, 100 ms apart, on three cores; 600 pipelined `APPEND`s on 300 values of 1 MB; one run each:

| The values were | Before | After |
| --- | --- | --- |
| Read by `TTL` | 364 `-OVERLOADED` | No error, 6.0 s |
| Written by an `MSET` with nine short values | 33 `-UNKNOWN` | No error, 3.9 s |

On 30,000 short keys that were loaded by `MSET`s of 20 kB, pipelines of `MSET`, `TTL`, `EXISTS`, `EXPIRE`, `GET`, `ONCE` and `DEL` took 0.25 to 0.74 s before, and 0.32 to 0.65 s after, in two runs each.

**Cost.** One table lookup for each key of a write. A key whose value has become short keeps its size until that node reads its value, so a connection has about 32 such keys of 1 MB in flight, also for `TTL` and `EXISTS`.
That includes a short key that had the lowest hash in a long write.

**Tests.** `TestLongValuesFromMultiKeyWritesLimitWrites`, `TestLongValuesLimitWritesAfterShortReplies` and the others in `internal/server/recorded_size_test.go`.
