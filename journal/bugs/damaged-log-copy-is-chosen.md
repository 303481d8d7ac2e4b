# A resumed move chose a damaged copy of the log

**Found** by a model that read [the code that names a copy](log-copy-runs-twice.md). A unit test then showed it; it was not run on real processes.

**Symptom.** If a move was interrupted and the new node's copy was then damaged, the resumed move named that copy. The old node deleted its intact one, and the replica started as a new incarnation, as after a lost disk.

**Cause.** The new node checked only that the log and its marker existed.

**Fix.** It reads both, deletes them if one is damaged, and fetches the log again. An unfinished vote may still name the deleted copy's ID. No copy then runs, which is safe and no worse than before.

**Cost.** A repeated step reads the stored copy once.

**Test.** `node.TestDamagedLogCopyIsFetchedAgain`.
