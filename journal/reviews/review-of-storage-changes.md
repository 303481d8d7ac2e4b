# Review of the storage and execution changes

The commits from 449ad9c to 4335265 added the token table and its bound, fingerprints of evicted keys, a new journal, postponed and paused
execution, key tables, background stale reads and deferred `+QUEUED` replies. A model that had written none of them read them and ran them together.

## Faults

Each has a test that failed before its fix.

| Fault | Cause | Test |
| --- | --- | --- |
| The writer panicked on a batch with over 64 MiB of bodies and a token | A streamed batch passed no values, which the token table needs. Its test had only an unstamped token, which is an ordinary row. | `machine.TestStreamedBatchWritesTokensAndTheBound` |
| One replica could lose a write of such a batch | A prefetch read the previous value from Pebble, and its fill was applied between two rows of the batch, over the new value. | `store.TestReadDuringStreamedBatchCachesNoStaleRow` |
| `RESOLVE` of an unknown token replied `forgotten`, where 358d835 documents `aborted` | The partition's horizon was within the 30 s margin of the age. | `command.TestExpiryOfOtherTokensDoesNotMakeATokenForgotten` |

Under the booking load, 200 of 200 unknown tokens with an age of 1 s were `forgotten` at a retention of 20 s. After the fix, 200 of 200 were `aborted`, at 15 s and at 25 s.

| Option for `RESOLVE` | Verdict |
| --- | --- |
| Document it, as the changelog did | With a retention of up to 30 s, no write that did not run could be settled. |
| A horizon for each slot | A bound's proposal would have to read the tokens that it drops, and write up to 16,384 rows. |
| A shorter margin | It covers resends and clock differences, so `aborted` could be wrong. |
| **Keep an expired record for the margin** | Chosen. The token is new again on time, and `RESOLVE` reads the record's own date. At an hour, 0.8% more records are kept. |

One difference from 358d835 remains. After the retention is raised, an age above the previous retention can be `forgotten` because of another slot.
A slot move now copies expired records too, and they answer repeats again until the destination's bound covers them.

Two tests changed with the margin. `TestTokenFilesAreLevelAndNeedFewProposals` advances 7.5 s more in each round, with the same limits on bytes and proposals.
`TestTokenBoundGivesOneResultInEveryAllowedOrder` stopped catching a store that discards too early, so its clock now jumps by a minute at times.

## What was read without a finding

Rule 17 and its proof hold for early votes, epoch changes, an installed snapshot, and postponed, paused and position-ordered execution: each of the last three only
delays a candidate, which is then checked again. Also read: the token table's spill, cleanup, loader and recovery; the invariant of fingerprints
during a warm-up; the journal's reuse of changes; the key table's encoder; and the order of deferred replies.

## Runs

The tests of `tokentable`, `store`, `machine`, `rowtable`, `partition`, `server`, `replica`, `command` and `node` pass with `-race`.
The clusters had seven sites on 16 shared cores. *Faults* are a killed site, a wiped site that installs a snapshot, and a kill of all sites.
Each booking run with faults also restored its backup into three partitions. `verify` found equal digests in every run.

| Run | Result |
| --- | --- |
| 358d835 killed under the booking load, and restarted as the new build under the same load | 260,299 calls, no wrong answer |
| 1,004 tokens of random commands and transactions from 358d835 | Repeats and `RESOLVE` gave the first replies after the upgrade, a backup and restore, and a move of 8,192 slots. So did the 494 in a backup that 358d835 wrote. |
| 600 of those requests, run afresh on both builds | Equal replies |
| Booking at 3,000 writes/s with faults, a 16 MiB cache and a retention of 20 s, before the fixes | 1,304,987 calls, no wrong answer |
| The same at 15 s with the margin, while slots moved; the kill of all sites followed the load | 1,312,124 calls, no wrong answer; no token file remained |
| 750 writes/s with faults, a 1 MiB cache and 25 s, at 57203d6 | 328,227 calls, no wrong answer |
| 300 writes/s likewise, with `-race` | 118,762 calls, no wrong answer and no race |
| 42 clients with a model, values of up to 300 kB, faults, an 8 MiB cache, `leaderless`; two runs | 22,512 transactions and 6,703 repeats, no wrong answer |

The `-race` cluster could not carry its load. Three replicas had not caught up about 25 s after the restart of all sites, so `verify` compared four.
A slow replay is the likely cause, but it was not profiled. All seven agreed once an ordinary build had opened the same directories.

Four `STALEGET`s of the model runs differed from their connection's last write. The one that was traced was one transaction behind, at the wiped site
2 s after its snapshot, which the command allows. The other three, in the first run, were only counted; [a later run](suspected-wrong-answers.md) checked every mismatch.

## Tests adapted to the restore phase

All four pass, and are as strict as before cc6eee9.

| Test | Change |
| --- | --- |
| `faults.TestRestoredHoldIsRefundedAfterScanOmitsIt` | It admits clients itself, keeps both assertions, and also requires a refusal before that. |
| `transfer.TestHoldsThatExpiredAfterTheBackupAreRefundedOnce` | It interrupts at the same key count and then admits clients, so reads still refund holds before the restore resumes. |
| `transfer.TestRestoreRefusesDamageAndKeepsWritesOfClients` | The client writes after the check for an empty cluster, the only window left. The restore must still keep and report that key. |
| `transfer.TestJobIsNotResumedAfterItsTokensExpire` | It counts keys through the admin API instead of `DBSIZE`. |
