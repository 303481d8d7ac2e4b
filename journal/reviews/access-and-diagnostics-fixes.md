# Review of the fixes of access control, diagnostics and listings

A model that had not written them tested the fixes of rows S1 to S4, W4, W14, R1, R2 and part of O8 for about 20 minutes, on four cores.
They are commits 41746e44, 6269e365, f5605160, 0a2a331d, de91eea0, 9100cbef, 130d0f7a, 5f8d9d89, d9b25916, dc3c4bb5, 14020667 and 833b72ad. It saw no lost write.

## Finds

No release has any of them.

| Find | Cause | State |
| --- | --- | --- |
| [A script made old and new replicas differ](../bugs/subscription-check-in-script-split-replicas.md) | 6269e365 | Fixed |
| [Concurrent `KEYS` were refused while one node was down](../bugs/concurrent-listings-were-refused.md) | 833b72ad | Fixed for bursts of tens of patterns |
| [Listings then read the next site, however distant](../bugs/concurrent-listings-were-refused.md#a-second-cause-the-choice-of-the-site) | 833b72ad | Fixed |

A read that is pipelined behind a `DBSIZE` or `KEYS` now often sees an earlier state than the listing: 11 of 12 times under 100 writes a second, and never on 05be01f4.
The manual orders a listing only with writes, so that breaks no promise.

## What was tried

| Test | Result |
| --- | --- |
| 26 original scripts, once each | 23 pass. `keys_shows_half_of_transaction` fails for `STALEGET` alone. `restricted_user_aborts_foreign_write` and `read_only_transaction_is_not_local` are open |
| One new and two old replicas, with the first fix. A restricted user's scripts stored `redis.acl_check_cmd` of 203 commands with 455 argument lists, and 245 calls of publications and subscriptions | Equal values, and `verify` agreed |
| A follower whose user is removed, and one whose password is hashed again | The first exits 1 and the second continues. Both backups are intact |
| The CA's replacement, with the last step at all nodes at once, under writes | 800 writes, no error, at most 80 ms |
| 30 connections with a wrong password for 8 s, then a kill | The log counts 307 failed logins in 53 records, for 303 replies. The slowest took 1.0 s, and writes at most 50 ms |
| A node removed and added again three times under transactions, with kills. Once more with old binaries on the other sites, and a rollback of the emptied node | No value was in its files when `reconfigure` returned. 5,749 acknowledged transactions, none lost or wrong. Six got `-NOQUORUM` |
| `DBSIZE` beside eight keys that are renamed across partitions: with nodes killed and paused, a site down or isolated, a resize up and down, clocks 1.5 and 60 s ahead, and backups | Always 8, without an error. 05be01f4 gave 2 to 15 |
| `/health` and `status` after one wipe, a reboot, and two wipes of three | `lost_disks` only in the last case |
| The retry helper with redis-py's cluster client, on two slots and with a failed `CHECK` | Both end at the first attempt |

Only read: de91eea0, and 72cfe3bc, which was in the last runs of `DBSIZE`. Not tried: systemd itself, listings with many partitions or under heavy load, and changed addresses with TLS.

Leads:

- An export of 40 MB with a stalled reader finished after its user's removal. It had probably received all rows before.
- Each listing pins at every partition through new streams. Nobody has measured that with TLS at tens of partitions.

## Changed tests

| Test | Verdict |
| --- | --- |
| `TestErrorCodesOfScriptsAreBounded` | As strict: only a new argument |
| `TestLoginRepliesAsRedisDoes` | It asserted the refusal of `CLIENT LIST` (S3), and now asserts that of `CLIENT KILL` |
| `TestEveryDeclaredKeyOfEveryCommandIsChecked` | Stricter: four commands lost their exemption |
| `TestKeyPatternsApplyToEveryKindOfRequest`, `TestReloadedPatternsApplyToOpenTransactions` | They asserted a publication on any channel (S2). `TestKeyPatternsRefuseOtherChannels` has the refusals |
| `TestNotificationsNameOnlyPermittedKeys` | It asserted the delivery of a foreign channel (S2). It now expects that to be filtered, and keeps its other checks |
| `TestCollectionsOnACluster`, `TestRecipes` | Stricter: further cases |
| `TestDataOfEveryReleaseOpensWhole` | Stricter: more rows, and a finalization. It deletes `wal/IDENTITY`, as the manual says for a copy; the three earlier archives have none |
| `TestBackupOfEveryReleaseRestoresWhole`, `TestExportOfEveryReleaseImportsWhole` | As strict for the earlier archives, with more rows for the new one |
| `TestNodeThatHasNotJoinedKeepsDataOfEveryRelease` | As strict: it has the same three archives, and its rule applies only to releases without a cluster version |
| `TestWriteImage` | Moved, with its checks |
| The check of the Debian package | As strict: it expects the cluster version of a new cluster |
| All tests that import `testutil`, through 44ddc31c | No assertion changed, but they now run at cluster version 2. Version 1, which every upgraded cluster has until its finalization, keeps only the pinned payloads, the upgrade tests and the tests that select it. The first find was in that gap |
