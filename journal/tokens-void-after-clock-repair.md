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

**What remains.** The wrong bound is also a horizon, so `RESOLVE` of a token without a record replies `forgotten` until the true time has passed it. That claims no outcome.
An exact horizon needs the true time at which the last token was dropped early, which no row has. The dates of that period also enter the slots' own horizons.

**Tests.** `TestTokenLastsItsRetentionAfterClocksThatWereAheadAreRepaired`, `TestMovedTokenLastsItsRetentionUnderAFutureBound` and `TestLoggedTokenKeepsItsRowUnderAFutureBound`, each with a mutation.
`TestResolveAbortsANewTokenAfterClocksThatWereAheadAreRepaired` is expected to fail.

## A copy replaced a reused token with its expired record

**Found by** a model that tested this fix. No release had it.

**Symptom.** Twenty tokens expired shortly before the repair, and were used again after it. After a restore or a slot move, each repeat got the error for a different command, and `RESOLVE` gave the earlier write's reply.

**Cause.** A store keeps a covered record until the bound has risen 30 s further, so the token now had a row of each kind. Both were copied, the covered one last, and it replaced the other.

**Fix.** A copy omits a covered record whose token has the other row. Execution and formats are unchanged.
The first version missed the list of tokens that change during a pass of a slot move. A model that tested it lost 20 of 20 new records that way, so that list omits the covered ones too.

**Cost.** A lookup for each covered record, in a scan that has found a client's token of the other kind.

**What remains.** A covered record from that period without a successor is valid again in the copy, until its wrong deadline, like the tokens that had not expired at the repair.
A restore showed that for 20 of 20 tokens. Omitting every covered record would need a horizon 30 s later, which turns more replies of `RESOLVE` into `forgotten` with right clocks.

**Tests.** `TestCopiedTokenIsNotReplacedByItsCoveredRecord` and `TestTrackedSnapshotOmitsSupersededToken`, each with a mutation.
`TestCopiedTokenStaysExpiredAfterClocksThatWereAheadAreRepaired` is expected to fail.
