# Review of the compaction fix, change files and object reuse

The subjects are the [compaction fix](../bugs/starved-manual-compaction.md), the [reuse in replication](../design/replication-allocations.md)
through 6ff3ab61, and stage 1 of [hot and cold rows](../design/hot-and-cold-rows.md), which was not on main. No later stage was reviewed.
No run lost or resurrected a row. Each figure is from one run, on six cores that the runs shared.

## Method

Clients set and deleted skewed keys, half of the sets with a deadline, and recorded the possible values of each key. After faults they read every key, and
`onetrip verify` compared the digests. The runs of upgrades, growth and disk use also checked tokens, appends and refunds.
These clusters had three sites. A FUSE file system dropped or tore the unsynced data of all sites at a selected file operation.

| Check | Main | Change files |
| --- | --- | --- |
| Power loss during a flush, with a cache of 4 MiB | 25 times | 16 times |
| Power loss during a snapshot, a flush or after a failed sync, with 32 MiB | Not run | 18 times |
| Crashed stores of the three releases, then three power losses each | Whole | Whole |
| Each release starts on the new store | Refuses the checkpoint's version | Refuses the version of `STATE` |
| A corrupted table; a corrupted, truncated or missing change file | Not run | Quarantined and repaired |
| `ENOSPC` at the creation, a write or the sync of a change file | | Exits with the cause, and restarts undamaged |
| Salvage from one crashed node, and its restore | Not run | Whole |
| Growth to two partitions under load, then `SIGKILL` of all nodes | Whole; the race detector reports nothing | Not run |
| Reproductions of earlier faults | 10 of 10 pass | 12 of 12 pass |

## Compaction

The cluster run that showed the starvation was repeated: seven sites, 2 million keys, a cache of 64 MiB, 3,000 booking writes a second for 420 s, and two nodes down for 30 s.
Each node wrote 1,299 to 1,304 MB of tables, with two large compactions. The larger restarted node ended at 1.16 times the others' median memory, against a limit of 1.25.
Some earlier samples were near or above that limit, up to 1.36, so a node that catches up still keeps more memory for minutes.

Overwrites of 3 GiB on 230 MiB of long values kept each store below 900 MiB and each process at or below 325 MiB, through five kills of one node.
After the deletion of those values a store had 14 MiB.

Not tested: a store with middle levels, which needs over 8 GiB. A due level 0 for which Pebble has no pick now compacts all its levels.

## Reuse

A temporary build poisoned each released proposal and request instead of reusing it. After one step in 150, it searched the replica's state by reflection for a
poisoned object or key. The simulator's tests of seeds, random faults, snapshots and local reads showed none. As a control, a build that releases every executed request
showed stale predecessors within 12 s. The transport allocates each frame, so the archive may keep it.

## Finds

Both are in the change files. Commit 616506a2 fixes them, with tests that failed before.

- A crash between a change file and its ingestion left one more file at each start. A row's file index has 8 bits, so about 240 such crashes in a row would overflow it.
  A store that opens above the bound now moves every row to Pebble.
- An `Open` that found a corrupted table called `Close`, which ingested the hot rows into the damaged database and deleted their files.

## Wrong guesses

- That a restart trusts an unsynced `MANIFEST` and deletes the change files behind it. Pebble writes a new `MANIFEST` when it opens.
- That `STATE` keeps version 1 long enough for an earlier release to misread a store. The versions of the checkpoint and of the payloads stop that release too.

## Changed tests

- On main, `compaction_test.go` and `load_test.go` only gained tests and extracted helpers. They are as strict as before.
- With change files, the tests of tables call `flushToPebble` where they called `Flush`, and keep their assertions.
- With change files, `test/faults/disk_test.go` damages those files after a kill, and tables only by a bit flip after a stop. That is weaker: it lacks a
  truncated table, and a damaged table after a kill. Restore both cases if that stage is merged.
