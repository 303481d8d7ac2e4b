# A transfer that was interrupted before an upgrade never finished

## Symptom

Found by a model that tested backup, restore, import and upgrade. After an upgrade from 358d835, the cluster served the partial data of a restore, and each resumption failed with
"this token was already used for a different command". The same error for an import of 387382e was found by a model that tested the operator's tools after 387382e.

## Cause

A repeated chunk differed from the recorded one: in the format of a delayed deadline, or in its mode. The first release also had no restore phase.

## Fix

A restore that 358d835 began repeats that release's encoding. An import of an earlier release restarts. A node that starts with an unfinished restore at phase 0
raises the phase, and fails `/readyz` until then.

That takes an epoch, and in the first fix clients that connected meanwhile were served. Only the partition with slot 0 has the job's record, so the others cannot decide alone.
Now a node whose directory has that release's `clock` file, and no `restore-checked` marker, hands its replicas no request until it has read the record and raised the phase. It then writes the marker.

A model that tested this fix also wiped one node. It had no `clock` file, and served reads and writes while the partition with slot 0 was down. So a node that adopts its first membership
writes `restore-unchecked` and waits too, until it has read the record or a peer has. A membership with `Founders` is exempt, since no earlier release wrote those.

Founding new clusters at phase 2, and refusing clients at phase 0, would keep this state in the replicas. But a delayed raise to 2 could end a later restore's phase 1, and clusters of 387382e would wait too.

## Cost

Once, after the upgrade, all partitions of such a cluster wait for the one with slot 0. A new or wiped node makes one such read while it catches up.
A restarted import refuses the pending holds that its first run stored, like any others, as a model that tested the operator's tools showed. Deleting them first would keep the counts right, but show their seats as free meanwhile.

## Test

`TestUnfinishedJobsOfEarlierReleasesComplete`, `TestUpgradedClusterStartsToRefuseClientsDuringRestore`, `TestUpgradedClusterNeverServesPartOfBackup`, `TestUpgradedPartitionServesNothingUntilTheRestoreJobIsKnown`,
`TestEmptyNodeServesNothingUntilTheRestoreJobIsKnown` and `TestEmptyNodeOfCheckedClusterDoesNotWaitForTheRestoreJob`.
