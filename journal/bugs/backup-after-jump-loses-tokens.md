# A restore or a slot move after a jump of the time lost tokens

**Found by** a model that tested the [fix of the token horizons](token-horizon-across-wrong-clocks.md). In each case `RESOLVE` replied `aborted` for a committed write.

| Case | Retention | Cause | Fix |
| --- | --- | --- | --- |
| 1. All sites reboot with clocks 2 h later, and a backup from after that is restored. `ONCE` also ran twice, in 50 of 50 cases | Default | The source kept the tokens only because its token clock lagged. The restore added only the backup's age, so they were past their deadlines | A restore moves the creation time of each unexpired token to its own start |
| 2. A restore is interrupted, and resumes after such a reboot. `ONCE` also ran twice | Default | The executor marked a restored token as expired by the lower end | From cluster version 2 on, only the sweep drops it, as after a slot move |
| 3. Tokens expire, their source jumps, and its backup is restored into a cluster that started before the writes | Longer in the destination | Only the proposer's own start and jumps made `RESOLVE` distrust a horizon | A restore raises each horizon to its start, minus the retention of the last expiry and 30 s |
| 4. The same with a slot move | Raised | The same | The move raises it likewise, but only for the writes before its source's start or last jump |
| 5. The node that dates a restore has an open interval, with a lower end 70 s late | Longer in the destination | The restore lowered the horizons to that lower end. No release has this | It lowers them to the upper end |

Cases 1, 3 and 5 change only the command-line tool, and case 4 only the rows that a move sends. They need no new format, and apply to existing backups, change logs and salvages.

| Option for case 1, by reasoning | Gap |
| --- | --- |
| Shift the tokens in the source's snapshot, as a slot move does | A change log has the stored rows, and a salvage may have no token clock |
| Shift only the tokens that are past their deadline | A jump below the retention still shortens the others |
| Take the source's token clock from the horizons | An earlier restore or a step back can leave a horizon ahead of that clock |

## Cost

- A restored token lasts its whole retention, or its `EX`, from the start of the restore. That is longer than before by its age at the backup, so the cluster can store twice as many tokens for one retention.
- If the destination's retention exceeds that of the last expired token, `RESOLVE` replies `forgotten` to each write that was older than the shorter one at the restore, also under right clocks.
  A slot move does so only where its source's coordinator did. Under a constant retention neither raise affects a reply while the interval is closed.
- A resumed move copies the buckets with a raised horizon again, since their digests differ.

## Limits

Case 2 remains before cluster version 2, and `TestResumedRestoreKeepsTokenAfterAJumpUnderClusterVersion1` is expected to fail. By the code, it remains for a slot move too.
Cases 3 and 4 remain for tokens that expired before the finalization, whose horizons have no last expiry.
A model that tested this fix found three more cases, which are open. The first two are older than the fix, and the third is its regression.

### A resumed restore at a standby

**Symptom.** The destination has run for one `token_retention`. A restore is interrupted, the clocks step 2 h ahead, `accept-time` runs, and the restore resumes.
At an age of 20 s, `RESOLVE` replied `aborted` for 64 of 100 restored writes, and 64 of 100 repeated `ONCE` ran twice.
A reboot 2 h ahead does the same to tokens that outlast the destination's retention, if the restore resumes over one such retention later: 100 of 100 ran twice.

**Cause.** `buildTokenRebase` dates the tokens by the first run's `StartTime`, a Unix time. `executeWriteRows` subtracts the accepted offset, so the remaining tokens are 2 h old in cluster time.
The token clock does not lag, since the lower end has not jumped, and the sweep drops them. After the reboot, the token clock follows the jump because no stored token limits it.

**No fix was attempted.** The one to try is to date the remaining tokens and horizons by the start of each run. It must first be checked that no step of a resumed restore needs the rows of the first run to be equal.

`TestResumedRestoreKeepsTokenAfterAcceptTimeAtAStandby` is expected to fail. The variant with the reboot has no test.

### A restore at a node with a late clock

**Symptom.** Case 3, restored at a node whose clock is 40 s late and which has one link cut, as in case 5. `RESOLVE` replied `aborted` for 100 of 100 restored writes, and `forgotten` at their source.

**Cause.** `NewTokenRestart` takes the lower end of that node's open interval as `jumpTime`. `RebaseRow` raises a horizon only to 30 s before it, which precedes the writes. The source's jump can be as late as the upper end.

**No fix was attempted.** The one to try is the upper end as `jumpTime`, as in `limitHorizon`. Its cost would be more replies of `forgotten` after a restore at a node whose upper end is ahead.

`TestResolveAbortsNoDroppedTokenRestoredAtNodeWithLateClock` is expected to fail.

### A restore at a node whose clock is ahead

**Symptom.** The node that dates the restore has rebooted with a clock 2 h ahead, and has one link cut. After the repair, 100 of 100 restored tokens outlasted a retention of 8 s by a minute, while later tokens were dropped.
By the code, they keep their memory and disk space for the whole lead, also through a further backup and restore.

**Cause.** `buildTokenRebase` dates each unexpired token at the upper end of that node's open interval, without a limit.

**No fix was attempted.** The one to try is that a restore waits for a closed interval, which would also cover the late clock. Undoing the fix would bring back case 1, which runs a `ONCE` twice.

`TestTokenRestoredAtNodeWithClockAheadExpires` is expected to fail.

## Tests

`nodesim/token_backup_jump_test.go` has cases 1 to 4, and `backup.TestRestoreLimitsHorizonToTheUpperEnd` has case 5.

`TestCopiedTokenIsValidOnlyUntilItsDeadline` expected a restore of cluster version 2 to judge a token by the lower end, which is case 2. It now restores under cluster version 1 with the same assertions.
`TestRestoredTokenPastItsDeadlineEndsAtTheNextSweep` requires those replies after the sweep under cluster version 2, and `TestRestoredTokenSurvivesSweepsBeforeItsDeadline` those before the deadline.

The new start of the retention masked two mutants of the backup's age. That age still moves the horizons, so `TestRestoreWithClocksAheadAbortsNoDroppedTokenOfClusterVersion1`
and a new case of `TestRestoreOfSalvageAtClockThatIsAheadRepeatsNoToken` now catch them.
