# Gigabytes of long values exceed a small node's memory

**Found** by `TestBurstsOnManyEvictedValues` with `-large-value-count 2000`. It is open; [earlier attempts](catch-up-memory.md) lowered it.

**Symptom.** Of two runs with three nodes on four shared cores, one passed. The other had 664 MiB after the `STALEGET` burst, against a limit of 500 MiB,
and one transaction of 16 long values got `-OVERLOADED`.

**Cause.** Samples of the passing run show a Go heap below 250 MiB, about 200 MiB outside it, and two peaks of over 400 MiB outside it, which is where Pebble keeps blocks.
An iterator holds a block of each sublevel, and a block has a whole value. The peaks are probably the background comparison's scan beside a compaction.

**Untried.** Keeping level 0 shallower multiplies the writes of compactions, which already limit that test. Pebble's separate files for long values would change the store's format.

**Test.** `store.TestScanOfLongRowsHoldsFewBlocks` is expected to fail.
