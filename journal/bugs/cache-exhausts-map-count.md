# A cache of about 64 GiB would exhaust `vm.max_map_count`

**Found** by a model that reviewed the storage, and supported by one that tested the operator's tools. No node was run at that size.

**Symptom.** 256 segments of 2 MiB added 516 entries to `/proc/self/maps`. The default limit of 65,530 is then reached at about 64 GiB, where `mapAligned` panics.

**Cause.** `MADV_HUGEPAGE` covered a segment but not its alignment padding. The flags alternated, so the kernel could merge no two neighbors.

**Fix.** The advice covers the padding, which is never touched. 256 segments now add 2 entries, or 34 if they are preallocated in batches. The resident size of 512 segments stayed 1,033 MiB, with 1,024 MiB in huge pages.

**What remains.** After segments were replaced in random order, 256 of them had 123 to 137 entries. At that ratio the limit is reached at about 256 GiB.

**Test.** `rowtable.TestHugePageDoesNotSplitItsRegion`.
