# No binary could finish a restore that 05be01f4 had tried to resume

**Found** by a model that tested the operator's tools.

**Symptom.** A later binary began a restore, and 05be01f4 resumed it. That run and all later ones failed with "this token was already used for a different command".

**Cause.** The later binary shifts the times of tokens, and records that in a field which 05be01f4 ignores and drops. So the same chunk IDs had different rows.

**Fix.** Such a job has version 3 until all its rows are written, and 05be01f4 refuses it before it writes. It then returns to version 2, since that release reads the record before each backup and import.

**Cost.** After a rollback, only the later command-line tool finishes such a restore.

**Test.** `backup.TestOnlyAnUnfinishedRestoreHasAVersionThatEarlierReleasesRefuse`.
