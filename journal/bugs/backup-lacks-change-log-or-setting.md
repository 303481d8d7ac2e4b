# A backup without its change log counted as intact, and none had the notification setting

Row L8. **Found by** models that tested the backups and the documented limits.

## The change log

Script `restore_ignores_missing_change_log`. With `changes.log` missing, emptied or overwritten, `check-backup` and `restore` exited 0, and every write after the snapshot was absent.
The manifest did not mention the file, and an invalid start counted as a torn end.

The manifest, now of version 5, has a length that the log's valid prefix must reach. It is written with the snapshot, at the first covered time, and at the end.
`restore --without-changes` still gets the snapshot out of such a directory.

| Option | Why not |
| --- | --- |
| Rewrite the length at each sync | A copy of the running backup reads the log before the manifest, so it would count as truncated |
| Keep the manifest's checksum as the ID of a restore | A restore could not be resumed across the follower's stop. The ID leaves out the length |

**Limits.** The log of a follower that was killed can be truncated unnoticed to any length after its first covered time; the printed coverage is then true.
A manifest of version 4 cannot show that the file is missing, but an emptied or overwritten one is refused. 05be01f4 cannot read version 5.

**Test.** `backup.TestBackupWithIncompleteChangeLogIsRefused`.

## The setting

Script `restore_loses_notification_setting`. `notify-keyspace-events` is an internal row, and a backup omitted all of those. It now has this one.
Under cluster version 2 a restore stores the flags as the target's next revision and publishes the change, so a subscriber that connected earlier gets events too. Under version 1 the row is stored as it is.

**Test.** `backup.TestRestoreAppliesNotificationSettingToRunningSubscriber`.
