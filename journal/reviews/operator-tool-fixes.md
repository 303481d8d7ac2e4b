# Review of the fixes of salvage, change logs, import and disk proofs

A model that had not written them read the fixes of rows L3, L4, L8, L9, L13 (the cut), W3 (restore), W10, R1 and O8, and tested them on real processes for about 15 minutes.
It found no lost write or wrong answer that they cause. It repaired [one misleading failure](../bugs/salvage-retries-earlier-release.md) and two weakened tests.

## What was tried

| Subject | Runs | Result |
| --- | --- | --- |
| The 20 original scripts | Once each | 18 pass. `salvage_reads_replica_with_suspended_writes` and `salvage_time_ignores_suspended_writes` end at the new refusal, and pass with `--split-transactions` |
| Changed ranges of long strings | 3 runs with 65,000 commands in all: `SETRANGE`, `SETBIT`, `APPEND`, `COPY`, `RENAME`, expiry, scripts and transactions on 2 partitions. Each had a kill, a pause and a network partition | 6 restores to a time had the keys and values of the source's export |
| Salvage | 16 runs with 1,250 to 2,900 transactions each on 3 partitions, 5 with local reads. Faults: two sites killed, two disks of a partition wiped, two of its nodes killed, or one site restarted after a power loss | The 11 that exited 0 split nothing. 5 were refused. With `--split-transactions`, 2 of those had halves of key pairs, and named all 321. In the 13 runs that printed every time, no write from over 1 s before them was absent |
| Withheld replies | 15 backups under 6 clients at a round trip of 60 ms, with a site healthy, killed, paused, cut in one direction or slow | The slowest pipeline took 0.29 s, against 0.15 s without a backup. No reply was wrong |
| Order in a cut | 32 exports while 3 clients wrote 2 partitions in turn, with skewed wall clocks and a killed site | None had a later write without the earlier one. A difference of the protocol clocks was not confirmed |
| A follower and wrong clocks | 5 combinations of a killed site and clocks that were 3 s wrong | Each restore had all 10 writes, as on 05be01f4 |
| A follower's end | SIGKILL, and a limit on the file size | Both backups were restored |
| `trust-disk` on original files | 6 power losses under load, across an upgrade, a rollback and a second upgrade | All 12 calls were accepted, and all 1,555 acknowledged writes were present |
| `trust-disk` after `chmod -R` | Once | Refused, as documented; 05be01f4 accepts it. Deleting `IDENTITY` resumed service |
| Both binaries against old, mixed and upgraded clusters | `backup`, `backup --salvage`, `export` and `restore` | All worked, except for the repaired failure and the first two limits below |
| `restore` after plain writes and their deletion | Once | Accepted |

## Limits that remain

- 05be01f4 refuses a backup of the new binary, whose manifest has version 5, even if the upgrade was not finalized. The new binary restores it into an old cluster.
- A follower of 05be01f4 survives the rolling upgrade, but exits 1 at the first changed range after the finalization. Its backup stays restorable. The manual now has both steps.
- Row L3 is fixed only if the new binary runs on the second directory and on the return to the first. With 05be01f4 in either role, the original script still read the old value, in 1 of 1 runs each.

## Changed tests

| Test | Verdict |
| --- | --- |
| `TestSalvageRefusesSplitTransactionsAndPrefersReplicaWithoutSuspension` | **Weakened** by b7e29164. Its check of the chosen replica became a unit test of the comparison, so a choice by checkpoint passed all 15 salvage simulations. `TestSalvagePrefersReplicaWithoutSuspendedProposals` and a mutation restore it |
| `TestRestoreAppliesNotificationSettingToRunningSubscriber` | **Weakened** by b7e29164, which replaced the snapshot by a change log. It now tests both |
| `TestSalvageHasTransactionsThatResolveAfterTheLastCheckpoint` | As strict. It starts the same nodes through a helper |
| `TestSalvageReportsSourcesThatAreLaterThanASurvivor` | As strict, for the comparison of positions that replaced that of times |
| `TestSalvageFollowsSlotsThatMoveAfterItsPlan`, `TestSalvageDoesNotPrintProtocolTimeAsTrueTime`, `applyRowChange`, `storeFirstEntry` | Adapted to new signatures, with the same assertions |
| `FuzzStreamLine` | Its seed has the fields that are now required, so it still parses |
| The deployments of `test/cli` | Each has its own runtime directory. No assertion changed |

The two scripts that end at the refusal have equally strict tests. `TestSalvageRefusesSplitTransactionsAndNamesTheirKeys` requires the exact count of the intact partition, and the restored test requires the right replica.
`TestSalvageTimePrecedesSuspendedWrites` allows no time after the reply to an absent write, where the script allows 2 s.

## Not reached

These were read, and run only through their original scripts: the import, `/readyz` during a restore, a follower across replaced nodes, and `--trust-disks` during a stopped move.
Not tried: a salvage during a slot move, and a crash between the voiding of a directory's proofs and its mark as a copy, which by the code loses that mark.
