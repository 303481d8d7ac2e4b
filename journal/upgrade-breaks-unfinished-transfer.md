# A transfer that was interrupted before an upgrade never finished

## Symptom

Found by a model that tested backup, restore, import and upgrade. After an upgrade from 358d835, the cluster served the partial data of a restore, and each resumption failed with
"this token was already used for a different command". The same error for an import of 387382e was found by a model that tested the operator's tools after 387382e.

## Cause

A repeated chunk differed from the recorded one: in the format of a delayed deadline, or in its mode. The first release also had no restore phase.

## Fix

A restore that 358d835 began repeats that release's encoding. An import of an earlier release restarts. A node that starts with an unfinished restore at phase 0
raises the phase, and fails `/readyz` until then.

That takes an epoch, and clients that connect meanwhile are served, as they were before the upgrade. This remains a known issue. Only the partition with slot 0 has the job's record,
so closing the window would make every other partition wait for that one after each start.

## Test

`TestUnfinishedJobsOfEarlierReleasesComplete` and `TestUpgradedClusterStartsToRefuseClientsDuringRestore`. `TestUpgradedClusterNeverServesPartOfBackup` is expected to fail.
