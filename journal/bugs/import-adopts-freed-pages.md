# A resumed import stored collections without their pages, and one write stopped every replica

**Found** by a model that tested the operator's tools.

**Symptom.** An import was interrupted between its pages and their records. The machines rebooted with clocks three days ahead, the clocks were repaired, and the import resumed.
One `HSET` then restarted all nodes without end. `check-backup` called a backup of that cluster intact.

**Cause.** The sweep had freed the staged pages. Only the fence's deadline kept a record from following that, and it is a Unix time, which was in the future again.

05be01f4 has the cause too. It passed the first script because the wrong clocks also ended its chunks' tokens, so it wrote the pages again, unless the job's record listed their part as written.
Interrupted 6 s later, it wrote most pages again, and its nodes restarted in the same way.

**Fix.**

- From cluster version 2 on, an import's record with pages is refused unless its garbage row still stages all of them. The import then starts a new job by itself, as after 24 hours.
- Cluster version 1 cannot change execution, so its coordinator proposes no sweep of staged pages. A coordinator that runs 05be01f4 still does.
- `check-backup` compares each collection's page count with the pages of its file, also after the changes of `--follow`. It names the keys that lack any, and exits 1.
- `restore` omits those collections, restores all other keys, names the omitted ones and exits 1. A refusal would have made the whole backup unusable.
  A restore that was resumed after its last row read no file, so it exited 0 without naming them, as a model that tested this fix found. It now checks the files once it has admitted clients.

A restore and a slot move adopt no staged pages. The pages of a restore have no garbage row before their record, so no sweep frees them. A move copies a staging row with its count, and the check then runs at the destination.

**Cost.** One row read for each imported collection with pages. Under cluster version 1, the pages of an abandoned import stay until the finalization.
Pages that the resumed run wrote after their staging row was swept have no owner, and are never freed. A page does not name its key, so its write cannot check that row.
The tool cannot stage them again either: it cannot tell them from the pages of a record that was adopted and then renamed, which the sweep would free. Expected failure: `backup.TestPagesWrittenAfterTheirStagingRowWasSweptAreFreed`.

If all replicas lack a page that a committed write needs, their nodes [stay up for a salvage](malformed-page-restarts-node.md).

**Tests.** `command.TestImportAdoptsOnlyPagesThatAreAllStaged`, `command.TestStagedPagesAreKeptUnderClusterVersion1`, `backup.TestImportStartsAnewAfterItsStagedPagesWereFreed`, `backup.TestCollectionWithoutAPageIsReportedAndNotRestored` and `backup.TestRestoreResumedAfterItsLastRowReportsOmittedCollection`.
