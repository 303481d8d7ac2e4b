# Three commands within the documented limits were refused

Models that reviewed the limits found them. Each fix applies from cluster version 2 on.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `XADD` refused an entry within a few bytes of 1 MiB | The limit applied to the encoding, which has the lengths too | It applies to the fields and values. The lengths have 64 KiB of their own. An import accepts the same entries |
| Removing a range of eleven members of 1 MiB exceeded the work limit | Each member of the boundary leaves, and of the first 64 detached ones, was loaded twice to remove it from the member index | A run of entries with a name of 16 KiB or more is detached too, and left to the sweep |
| 5,000 replacements of a key in a Lua table of 1,024 exceeded the limit on allocations | As in Redis, a full table was rebuilt at the same size for each new key | Once such rebuilds have taken 4 MiB, they add a quarter of spare entries |

The sweep of a sorted set counted only members, so a step could have loaded 256 MiB. It now counts each 16 KiB of a name as a member.

**Cost.** After those 4 MiB, `pairs` can have another order than in Redis. Lua does not specify it. Reusing the memory would have kept the order, but the 5 million insertions exceed the limit on steps.

**Tests.** `TestStreamEntryOfDocumentedSizeIsAccepted`, `TestRangeRemovalOfLongMembersIsWithinWorkLimit`, `TestLongMembersOfARemovedRangeCanBeAddedBeforeTheSweep` and `TestReplacingKeysOfFullLuaTableIsWithinStepLimit`.
