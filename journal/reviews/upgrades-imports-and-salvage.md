# Review of upgrades, imports, salvage and packages

The reviewer wrote none of this code. The review found no lost data and no wrong answer, three gaps in the tests, and three in the manual.
All cluster runs used real processes and the released binaries of 358d835, 387382e and 482090b.

## What held

| Check | Result, for each release unless stated |
| --- | --- |
| Seven sites and three partitions ran 5,250 random writes with tokens, beside 60 booking sessions a second. One site stopped cleanly, and six were killed under load | After the upgrade, the random writes' 615 to 619 keys had the same values, deadlines and refunds. No acknowledged `INCR` was missing, and `verify` passed. The booking keys were compared only between replicas |
| About 4,500 of those tokens were retried | Each got its first reply, and no key changed |
| 50 holds with two counters each expired after the upgrade | Each refund was applied once |
| The old binary's backup and export of that cluster went into new clusters | The same results; an export has no tokens |
| Upgrade of three sites with partition 0, partition 1 or one site down | As documented: without partition 0 no client is served, and `status` says why. Service began about 1 s after its start. A rebooted bare majority needed `trust-disk` |
| Upgrade of a bare majority with a runtime directory in memory | It served from 482090b, and refused from 387382e, as the changelog says. Not run from 358d835 |
| Upgrade after a kill during slot migration, four times each | All 46,000 keys were present, and the migration continued |
| Upgrade after an interrupted restore or import | Both resumed from 482090b. From the earlier two, the import started anew, and the restore's refusal named a remedy that worked |
| Salvage of released stores: one site alone, beside empty nodes, and with either partition lost | It demanded `--partial-restore`, and printed no time for those stores. The restored result had all 2,100 keys and 2,000 tokens |
| Salvage time, current release: after 40 idle seconds, a restart, isolation during others' writes, and a reboot | Within 0.3 s of the loss of the majority, and never after a missing write |
| Import of 30,000 keys from a file, a pipe and Redis, beside a writer: uninterrupted, killed and resumed, and killed with a changed source | No client write was replaced, and each exited 1. With `--overwrite`, the cluster then equalled the source |

The data sets were small: at most 46,000 keys in an upgrade, and all within the cache. No run had wrong clocks.

## Finds

| Find | Change |
| --- | --- |
| No test covered the rule that an upgrade leaves a finished or loaded restore closed. A regression would refuse clients permanently | `TestUpgradeDoesNotReopenCompleteRestore`, with two mutations |
| A token's fingerprint covers the compiled command, but only that of `INCR` was compared with released data | `TestTokensOfReleasesRepeatTheirReplies`, with rows written by the source of 482090b, and a mutation |
| test/packages passed with a wrong probe path and the data volume at a wrong path. It did fail without the unit, and with an `emptyDir` | Both now fail it |
| The first deployment asked for "Go 1.26.8 or later", although 1.28 does not compile Pebble's dependency | Corrected |
| The upgrade procedure's `install_node` creates files that take precedence over the Debian package | The installation page says what to run instead |
| After an interrupted import, a pipe with changed content lists every key as a conflict, unlike a file | This is safe, and is now stated |

The Dockerfile and the maintainer scripts were only read. No test runs them.

## False alarms

- `onetrip slots` failed in two clusters at about the same moment, while they shared three cores with a third cluster and a mutation run. Without that load, 500 calls during upgraded migrations all succeeded, so CPU starvation is the likely cause.
- One upgraded cluster was empty, because the reviewer's cleanup had deleted its files and its input during the run.
- `onetrip version` printed `commit unknown`, because the environment set `-buildvcs=false`. The packages had the commit.

## Changed tests

| Tests | Verdict |
| --- | --- |
| The import tests that gained `--overwrite` | As strict. Each replaces existing keys on purpose, and the default has its own tests |
| `TestResumedImportReportsKeysThatChangedMeanwhile` | As strict: the changed and the deleted key are now separate cases |
| `TestFileImport`, `TestImportDoesNotReviveRefundOfEndedSale` | They follow the binding of refunds, and the unbound case is kept |
| Two tests that use `power-off` instead of `kill` before a clock step | Right, since only a reboot now makes a step count. The assertions are unchanged |
| The five salvage tests that were expected to fail, and `TestSalvageDatesSurvivorByTheTrueTime` | Stricter |
| `TestSalvageOmitsRestoringStoreWithDamagedLog` | As strict: it still permits no slot |
| The tests of a half-restored first release, including two of salvage, which were merged | Stricter, since that release wrote their data |
| `TestUnfinishedJobsOfEarlierReleasesComplete`, the restore half of `TestJobIsNotResumedAfterItsTokensExpire`, `TestSalvageDatesSurvivorOfEarlierRelease`, `TestExportDelaysDeadlinesByTheLagOfTheFirstRelease`, `TestEmptyNodeOfCheckedClusterDoesNotWaitForTheRestoreJob` | Deleted with their mechanisms. The changelog states the cost: an unfinished import of the first two releases can delay refunds for up to 24 hours |
| `TestJoiningNodeDoesNotReopenLoadedRestore` | Deleted although its rule stayed. Replaced, as above |
