# Gigabytes of long values exceed a small node's memory

**Found** by `TestBurstsOnManyEvictedValues` with `-large-value-count 2000`. [Sorted layers](../design/sorted-layers.md) removed the cause: a scan reads only the newest version of a long value. That run was not repeated.

**Symptom.** Of two runs with three nodes on four shared cores, one passed. The other had 664 MiB after the `STALEGET` burst, against a limit of 500 MiB,
and one transaction of 16 long values got `-OVERLOADED`.

**Cause.** Samples of the passing run show a Go heap below 250 MiB, about 200 MiB outside it, and two peaks of over 400 MiB outside it, which is where Pebble keeps blocks.
An iterator holds a block of each sublevel, and a block has a whole value. The peaks are probably the background comparison's scan beside a compaction.

**Failed attempts.** Both end with the commit "Remove the isolation of long rows".

1. A flush wrote each long row to a table of its own. It waited for a compaction while the sublevels had more such blocks than a quarter of the cache, or 8 MiB.
2. That table also began with a tombstone of an absent key, in a block of its own, at which an iterator waits. A flush then waited only for the versions of one row.

Both passed the test below. The table has the peak resident MiB of the largest of three nodes so far, with a cache of 32 MiB and `GOMEMLIMIT=146MiB`, as a node with 256 MiB sets them.
Three clients wrote 600 keys of 1 MiB, on four cores of a busy machine. Each attempt had one run.

| After | Unchanged, two runs | First | Second |
| --- | --- | --- | --- |
| The load | 254, 234 | 157 | 175 |
| 800 random overwrites | 332, 290 | 181 | 181 |
| 800 more, each with 20 short writes | 345, 308 | 360, and 461 pipelines had errors | 403 |
| 300 such, of two keys | 307 in the second run | Not run | 124 pipelines had errors |

The tables of short rows span all keys, so in the first attempt each fourth flush made the whole store due. The writes that waited for it probably took the memory.
In the second, the cause is probably the buffer pool of Pebble's compactions: it gives a short block the first free buffer, even one of 1 MiB, and then allocates another.

`TestBurstsOnManyEvictedValues` stayed below 450 MiB with the first attempt, but had error replies in all of seven runs, at load averages of 50 to 85. So did both runs without it, one of which had 524 MiB after a burst.

A later run without either attempt, at a load average above 100, peaked below 500 MiB at each check, and had error replies in four bursts. Stacks at one peak showed a compaction, the comparison's scan and the garbage sample at once.
Pebble's value blocks cannot help: it uses them only for a key with the same prefix as the previous one.

**Untried.** Long values need to leave the sorted tables, or be split into short rows. Pebble has separate files for them, but cannot ingest those. Either changes the store's format.

**Test.** `store.TestScanOfLongRowsHoldsFewBlocks` is expected to fail.
