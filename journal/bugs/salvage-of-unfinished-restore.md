# A salvage passed a half-restored cluster as complete

**Found** by a model that tested the operator's tools, at c749b63.

**Symptom.** A restore of 60,000 keys was interrupted, and two of three sites were lost. `backup --salvage` reported the survivor as complete up to the present, and wrote a valid backup of 7,323 keys.

**Cause.** A plain backup refuses an unfinished restore by reads that need a quorum. A salvage skipped them, and had no check of its own.

**Fix.** A replica that has not finished a restore reports no complete slot. The salvage then refuses, or takes those slots from `--fill-from`.
Refusing outright was rejected: one survivor that fell behind during a restore would block the salvage of all other partitions.
It [missed two cases](salvage-misses-unfinished-restore.md).

**Test.** `transfer.TestSalvageTakesNoSlotOfUnfinishedRestore`.
