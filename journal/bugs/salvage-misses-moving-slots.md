# A salvage of a healthy cluster missed moving slots

**Found by** a model that [reviewed other fixes](../reviews/missing-pages-and-restore-versions.md), in one of 18 salvages during slot moves.

**Symptom.** `backup --salvage` exited 1 with "no reachable replica has 128 of the 16384 hash slots", although every node ran. With `--fill-from` it would have taken those slots from the earlier backup.
On real processes it showed in none of 345 salvages with equal round trips of 10 ms. With `--address` at a site that was 60 ms from two near ones, it showed in 9 of 158.

**Cause.** The survivors are pinned at different instants. A batch of slots is in neither snapshot if its destination is pinned before the copy, and its source after the deletion.
Only the first plan was repeated for that. Since [another fix](salvage-loses-and-splits-transactions.md#a-piece-that-is-not-yet-suspended), a salvage of several partitions never keeps its first plan, so that repetition was without effect.

**Fix.** A plan with missing slots is repeated until two in a row, 1.5 s apart, have the same slots. None of 155 salvages in the same run then failed.

**Cost.** None if no slot moves. A salvage during slot moves that also lacks a partition repeats its plan until the moves stop, for at most a minute.

**Test.** `backup.TestSalvageRepeatsAnyPlanThatMissesAMovingSlot`.
