# A refund is bound to one incarnation of its counter

## Problem

A refund named its counter. If the counter had expired before the hold, the refund created it again; otherwise it ended with the counter. So the count depended on the order of two deadlines.
While the sites cannot tell the time, that order is unknown. [Late holds recreated counters](../bugs/elapsed-counter-is-recreated.md), [late counters took refunds along](../bugs/elapsed-counter-loses-later-refund.md), and
[backups reordered both](../bugs/backup-reorders-deadlines.md). The sweep's guesses at the order left 37,446 of 150,000 random runs wrong, and two runs with equal rows need different results, so no sweep could be right.

## Decision

The rule changed, so that no count depends on that order. `ONEXPIRE` creates a missing counter, and stores its incarnation in the refund. A deletion or expiry ends the incarnation, and a refund never creates a key.
In either order an ended counter is absent. A refund also no longer expires its counter, so a chain of refunds is not followed.

In 500 random runs with changing intervals, two nodes, reads and late sweeps, no ended counter returned, and a permanent counter had every refund.

| Choice | Alternatives | Reason |
| --- | --- | --- |
| A 56-bit hash of the position and an ordinal | A generation number needs a row for each deleted counter, forever. The bare position repeats across partitions and clusters, and within a transaction that deletes a counter twice | Only incarnations of one key can collide, with a probability of 2^-56 for a pair |
| Assigned by the first `ONEXPIRE` | Assigned at each creation | Other keys keep their size and record version |
| The counter is declared, but not added to the key table | A second key in the instruction | A token's fingerprint covers the encoding, so a retry across the upgrade would have been a "different command" |
| An export has a flag, and the row write binds again | Incarnations in the file | Replacing a counter's line, or exporting only the holds, would silently cancel refunds. Overwriting a stored counter would cancel those of its present holds |
| An imported refund without a counter is unbound | Creating the counter | An import stores exactly its source's keys, and the counter may follow in another file |

## Sums at the 64-bit limit

The plan was to bound the amounts. That alone is not enough: `SET`, `MSET`, `APPEND`, `INCRBY` and `INCREX` can take the counter to the limit later. Each would need a refusal that Redis lacks, for as long as the counter exists,
and a stock of 2^63 − 1 for "unlimited" would stop working. So `ONEXPIRE` refuses an amount that does not fit at that time, and a later sum is stored exactly, in more digits. Wrapping around would commute too, but is a wrong count.

## Uncertain replies

`TTL` in a write, `GT` and `LT` are refused when the time or the order is uncertain, and their transaction has no effect. Refusing whenever the two ranges overlap would stop the recipe that extends a hold, for as long as the interval is wide.
The order is also known from one process's monotonic clock, and when a later write has no shorter duration. The first draft refused two equal deadlines in one transaction, which no retry could cure.
A deadline is now either kept or replaced, so deadlines with several terms come only from old logs.

## What was deleted

The sweep's searches for holds that may precede a counter: `ended_counters.go` and a third of `elapsed.go`, with seven mutations. They were guesses, and now concerned only unbound refunds to an expiring counter under an open interval.
That case can be wrong more often than before, so the changelog has a step for it. The check in `evaluateSettlement` stays, since old logs need it. Tombstones stay for unbound refunds and for rule T11.

The searches were [restored](../reviews/clock-steps-refunds-and-tokens.md#changed-tests) for unbound refunds, and the changelog's step was removed.

## Cost

A bound refund takes 8 more bytes, its key 2, and its counter 9. A bare `ONEXPIRE` now conflicts with its counter's writes, and does not prefetch it. The booking recipe names the counters anyway.
A hold of four seats took 2.17 µs instead of 1.95, with no further allocation. Those are the best of six alternating runs on a shared core; the worst were 4.06 and 3.49 µs.

An export reads the counter of each bound refund. With 100,000 holds of two refunds it took 2.1 to 2.5 s instead of 1.5 to 1.6 s, and also wrote their 25,100 counters.

`BenchmarkExecute` first showed no cost at all. Its payloads had no time bounds, so it had been measuring the rules of the first release.
Three fault tests waited only for the counter to exist, which the new rule would have satisfied without any refund. They now wait for its value.
