# A repeated large `EXISTS` panics the node

**Found** by a model that tested the storage.

**Symptom.** With 16,000 values of 4,095 bytes and a cache of 64 MiB, about the tenth `EXISTS` of all keys ended the node with a nil dereference.

**Cause.** `loadReadRows` adds a placeholder for each missing row. Meanwhile `isResident` caches long rows, and evicts placeholders. Their values
were then added to `cachedBytes` although they had left the eviction queue, until the count exceeded the limit with an empty queue.

**Fix.** It fills only the rows that are still placeholders, as `collectPrefetched` does. The other callers of `setVersion` take their row from the index, so it is queued.

**Test.** `machine.TestLargeReadCountsOnlyCachedRows` panics without the fix.
