# Reads of several slots fall behind on an idle cluster

**Found** by a model that tested the clients.

**Symptom.** One connection sent 1,000 `MGET`s a second, each of 100 untagged keys, and no two shared a key. Their latency grew to 7.4 s within 11 s. At 387382e it was 0.14 s.

**Cause.** [An earlier fix](repeated-mget-stalls-node.md) counted each key of such a read as an operation in flight, although the router splits the read only when a later command shares a key.

**Fix.** The connection indexes the keys of those reads. A command that shares one first raises that read's count, and then waits for capacity, so the split parts have the same bound as before.
Until then 16 keys count as one operation, which bounds the index at about 131,000 keys. The same load now takes 0.13 s throughout, and the earlier case still refuses no other client.

**Cost.** One map entry for each key of such a read, and a lookup for each key of the commands behind it. Reads that overlap keep the limit of 8,192 keys in a round trip; the changelog has that as an upgrade step.

**Tests.** `server.TestDisjointReadsOfSeveralSlotsAreNotCountedAsSplit` and `server.TestCommandThatWouldSplitManyReadsWaitsForThem`.
