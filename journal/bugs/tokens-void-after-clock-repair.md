# Tokens deduplicated nothing after clocks that were ahead were repaired

**Found by** a model that tested the core.

**Symptom.** Four of seven clocks were a day ahead for a while, and were repaired. `ONCE order1 DECRBY stock 2` then replied 98, 96 and 94, also after a reboot of all sites.

**Cause.** The sweep had raised the partition's token bound to the wrong time. A bound never falls, so it covered each new token at once, until the true time reached it.

**Fix.** A token whose deadline the bound has already passed is stored in the other kind of row, which no bound covers and the sweep removes at its deadline. A slot move or a restore converts such tokens too.

| Option, not built | Why not |
| --- | --- |
| Lower the bound | Stores discard covered tokens at different times, so replicas would disagree on those that it uncovers |
| Date the token above the bound | Every token would be kept for the whole step, which fills the disks |
| Shift all token times by the step | Tokens move between partitions with different shifts |

**Cost.** Part of payload version 7; logged payloads store their rows as before. Each new token reads the bound. While the bound is ahead, each token has a row in the expiry index and a share of a sweep, as in the first release.

**Tests.** `TestTokenLastsItsRetentionAfterClocksThatWereAheadAreRepaired`, `TestMovedTokenLastsItsRetentionUnderAFutureBound` and `TestLoggedTokenKeepsItsRowUnderAFutureBound`, each with a mutation.

## A copy replaced a reused token with its expired record

**Found by** a model that tested this fix. No release had it.

**Symptom.** Twenty tokens expired shortly before the repair, and were used again after it. After a restore or a slot move, each repeat got the error for a different command, and `RESOLVE` gave the earlier write's reply.

**Cause.** A store keeps a covered record until the bound has risen 30 s further, so the token now had a row of each kind. Both were copied, the covered one last, and it replaced the other.

**Fix.** A copy omits a covered record whose token has the other row. Execution and formats are unchanged.
The first version missed the list of tokens that change during a pass of a slot move. A model that tested it lost 20 of 20 new records that way, so that list omits the covered ones too.

**Cost.** A lookup for each covered record, in a scan that has found a client's token of the other kind.

**Tests.** `TestCopiedTokenIsNotReplacedByItsCoveredRecord` and `TestTrackedSnapshotOmitsSupersededToken`, each with a mutation.

## An expired token was valid again in a copy

**Found by** the same model. A model that read the code suspected the case with right clocks.

**Symptom.** 200 tokens expired shortly before the repair. On real processes, all 200 were valid again after a restore, and the 100 of the moved slots after a slot move, until their wrong deadlines.
With right clocks, a record that was copied after its deadline was valid until the destination had raised its own bound, for up to 3 s. An executor test shows that; a restore on real processes did not.
A model that tested the core then showed it there with a slot move and no fault: 57 of 600 reuses got a reply that had expired 14 s earlier, and did not run. With the fix none did, in two runs.

**Cause.** Only the source's bound said that the record had expired, and a copy carries only that bound's horizon.

**Fix.** A copy sets a flag in each record that the bound covers, and the write of a row sets it in one that is past its deadline. Such a record counts as covered under any bound. None of the 200 was valid afterwards.

| Option, not built | Why not |
| --- | --- |
| Omit the covered records | The horizon would be 30 s later, which turns more replies of `RESOLVE` into `forgotten` with right clocks |
| Copy the bound into each slot | Each new token would read one more row, which it does not declare |

**Cost.** One bit of the token's header, and a part of payload version 7. A copy allocates each covered record once. Ordinary writes read no further row.

**Limit.** A record that a slot move has copied before its deadline expires by the destination's bound, which can be up to 3 s behind the source's. If the clocks are repaired within those seconds, it lasts
until its wrong deadline, like every token that had not expired at the repair.

**Tests.** `TestCopiedTokenStaysExpiredAfterClocksThatWereAheadAreRepaired`, `TestExpiredTokenStaysExpiredThroughSeveralCopies`, `TestCopiedTokenIsValidOnlyUntilItsDeadline` and
`TestCopiedTokenIsNotReplacedByItsMarkedRecord`, each with a mutation.

## RESOLVE after a step of most clocks

**After the repair,** the wrong bound is also a horizon, so `RESOLVE` of a token without a record replies `forgotten` until the true time has passed it. That claims no outcome.

**Failed attempt.** `RESOLVE` ignored a horizon beyond its upper end. It then aborted a new token, but also one whose write had run.

**Counterexample.** Most clocks are 22 hours ahead, and `ONCE t INCR a` runs. They step 2 hours further, the sweep drops the record, and they are repaired, all within seconds. In a second run the token has another name.
Both runs leave the same rows, byte for byte. `RESOLVE a t 3` must not reply `aborted` in the first, so it cannot in the second. `TestResolveDoesNotAbortATokenThatClocksAheadHaveDropped` runs both.

**Not built.** The sweep could lower each horizon to its upper end, which would end `forgotten` 30 s after the repair. But a repair looks like a step back from the true time. After that step and its own repair, the lowered horizon is
too early, and `RESOLVE` would abort a write whose record was dropped. That trades a reply without a claim for a wrong one.

**During the step,** a record from before it is dropped early, with a horizon that looks a day old. `RESOLVE` then replies `aborted` although the write ran seconds ago. An executor test shows that; it was not run on real processes.
The rows and the interval are those of a cluster that was idle for a day, in which `aborted` is right, so this is [the early expiry](holds-end-early-after-clock-faults.md) that no node can tell.

**Tests.** `TestResolveAbortsANewTokenAfterClocksThatWereAheadAreRepaired` and `TestResolveDoesNotAbortAWriteThatRanBeforeClocksSteppedAhead` are expected to fail.
