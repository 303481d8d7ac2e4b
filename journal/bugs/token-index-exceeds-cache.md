# The token index exceeds `cache_bytes`

**Found** by a model that [compared the documents](../reviews/documents-contradict-one-another.md).

**Symptom.** The index displaced rows up to three quarters of a partition's share, and then kept growing. With the default of 3 GiB that takes about 170 million tokens on one node.

**Cause.** It has an entry for every retained token, and could not be evicted.

**Fix.** Above that limit, one of its 1,024 shards after another is merged into a sorted file of its own. `Open` already built the index from the token files, so these need no sync and no version.
Each page's checksum is seeded with the number of its write. A lost or partial write is therefore an error, and never an absent token.

**Rejected.** Dropping tokens early would let a retry run twice. Refusing new ones would stop holds. Sorted files of the whole index would be rewritten less often, but each merge would stop the writer for seconds.

**Cost.** None below the limit. Above it a new token costs two reads of 2 KiB, one of them in its execution, and the files are rewritten each time the index turns over in memory.

**Tests.** `machine.TestTokenIndexStaysWithinCacheBytes`, which now also repeats tokens after a crash and a transfer, and those in `tokentable/index_file_test.go`.
