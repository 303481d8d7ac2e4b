# Keys whose long values were deleted kept slowing pipelines

**Found** by a model that reviewed 5b5d34e, which made it last longer.

**Symptom.** A client set 1,000 keys to 1 MB and deleted them, with round trips of about 200 ms. Each later pipeline of `EXISTS` or `INCR` on them took 5.4 s, without an error.
At a7a162a the first `EXISTS` took as long, and the later pipelines 0.21 s. Pipelines on 60,000 keys that were always short took as long as before.

**Cause.** Since 5b5d34e only a reply with the value [lowered a recorded size](long-values-lose-their-recorded-size.md). Any read used to.

**Fix.** An operation on a key with a recorded size is decoded. Its reply erases the size if it shows that the value is absent or short: a deletion, overwrite or increment that ran, a short length from `STRLEN` or `APPEND`,
or a missing key from `EXISTS`, `TTL`, `TYPE` or `EXPIRE`. In a transaction only unconditional writes count, and any error leaves the size.
A long write records its size again at its reply, since a `DEL` that was pipelined before it erases the first record.

Three sites of two nodes, 60 ms from a majority; a pipeline on 300 keys that had 1 MB; one run each:

| The keys were | Before | After |
| --- | --- | --- |
| Deleted or overwritten at this node | 0.55 s each time | 0.06 to 0.12 s |
| Deleted at the other node | 0.55 s each time | 0.55 s once, then 0.06 s |

600 `APPEND`s on the other node's long values still got no error after `TTL` and `EXISTS`, after an `MSET`, and after a `DEL` pipelined before each `SET`.

**Cost.** A second table lookup for each key. `EXISTS`, `TTL` and `EXPIRE` do not show that another node has shortened a value, so they stay slow on such a key until one of the commands above, or a `GET`.
That needs [lengths in the router's replies](long-values-of-another-node.md#what-remains). A repeated token can erase the size of a value that has become long again.

**Tests.** `server.TestDeletedLongValueLosesItsRecordedSize`, `TestRecordedSizeIsErasedOnlyIfTheValueIsShort` and `TestRefusedOrOverwrittenDeletionKeepsTheRecordedSize`.
