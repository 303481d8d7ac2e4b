# Test of the fixes for missing pages, restore versions, digest ties and mappings

A model that had not written db757d28, 70f4ccff, 7b3f832d and 75b778f3 tested them on real processes, with three sites on a saturated machine.

## Found

- A restore that was resumed after its last row [exited 0 although it had omitted a collection](../bugs/import-adopts-freed-pages.md). Found by reading, shown by a test that deletes a page through the admin API, and fixed.
- The cache's mappings [merge less after evictions](../bugs/cache-exhausts-map-count.md) than after a load.
- One of 18 salvages during slot moves of a healthy cluster exited 1 with "no reachable replica has 128 of the 16384 hash slots". It was not traced.

The two bugs that those commits left open now have expected failures: `TestSalvageHasOtherKeysIfEveryReplicaLacksAPage` and `TestPagesWrittenAfterTheirStagingRowWasSweptAreFreed`.

## Held

- **No false "lacks pages".** Clients wrote, trimmed, renamed, stored, deleted and expired lists, hashes, sets, sorted sets and streams across partitions, beside repeated imports, for 340 s in four runs.
  Those had no fault, resizes, resizes of 05be01f4, and kills and wipes with a cache of 4 MiB. `check-backup` accepted every backup, salvage and followed backup, about 70, and one salvage with `--fill-from`.
  All 13 restores exited 0, five of them with `--until`. The four that were compared with an export of their source were equal to it. None of 69 imports started anew.
- Backups and salvages of all four releases, with strings, fractions, holds and tokens, passed `check-backup`, and the backups were restored.
- Imports of hashes, counters and holds resumed whole after clocks three days ahead: under cluster version 2 after some records, under cluster version 1, and after a sweep by 05be01f4 and a finalization.
- A followed backup whose counter became a fraction in its changes was refused by 05be01f4's nodes, with and without `--for-restore`. After the finalization it was restored with its refund. With an earlier `--until` it was accepted at once.
- With `cache_bytes` of 192 MiB and 320 MB of values, the mappings with huge-page advice had at most 188 MiB resident, also after a restart, and 2 MiB after all keys were deleted.
- The four original scripts pass, and each of the eight new tests fails without its fix. The changed `TestRestoreRefusesLaterClusterVersionBeforeItWrites` is as strict as before.
- The new refusal in execution is gated on cluster version 2. The sweep's change under version 1 only withholds proposals.

## Not tried

- A restore of a backup that lacks pages, begun by 05be01f4 and resumed by a later binary. By reading, its chunks then have other rows under the same IDs.
- Wrong clocks under 05be01f4 that end the token of a staging chunk but not those of the pages, before the job has saved any progress. By reading, the staging row is then written again without its pages.
- Digest ties with five or seven sites.
