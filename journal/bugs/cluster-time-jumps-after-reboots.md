# The cluster time jumped ahead after most sites rebooted

[A review](../reviews/clock-steps-refunds-and-tokens.md#limits) left 16 of 2,000 random sequences in which a lower end passed an earlier upper end.
They are now `TestClusterTimeDoesNotJumpAheadUnderRandomReboots`, which passes with `-sequences 5000`.

| Cause | Fix |
| --- | --- |
| Rule T8 counted a refuted clock as having reached every time. Three clocks ahead and one behind then outvoted three right ones | It counts as the earliest unrefuted clock, after the wait for further sites, and only if at most f are refuted |
| A continued node outside the interval dropped its holdover and took the next peer's. One trace agreed on -61 s, and 250 ms later on -32 s | A compensated node keeps its holdover. It moves only to an agreement, or down to the lower end |
| A clock counted for the upper end, and then advanced to its bound or to a peer's holdover | Probes mark a clock that its own node refutes, and it does not limit the upper end. No node takes a holdover beyond a time that may have dated rows |
| The probe after a continuation counted its two hours as a suspend. The receiver took that holdover's middle, an hour ahead | The node updates its interval at once, and a clock starts near the low end of a wide holdover |
| A site that had missed the continuation kept its later lower end until it had a majority's samples | One peer's probe lowers it |

My first attempt fixed only the first and third causes, and left 10 failures in 1,000 sequences. A trace of each node's state showed the others.
It also ignored a right clock whose sample did not cover the latest instant.

Two mutations then survived, because a new rule also protects their tests. That of the wait for further sites now removes the new wait, so the older wait after a reset has none.
That of clocks which disagree now has a test of the lower end, since the upper end is safe without a continuation.

## The arguments for what remains

**"A step ahead across a reboot of f+1 machines cannot be seen"** was applied too widely. A bare majority with one reset clock has a closed interval by T8, but never agrees, so it has no holdover.
It followed a later step of all clocks, although each node saw its own. Such a node now compares a step with its interval. In these cases I found no further information:

| Case | The other run, with equal disks, clocks and messages |
| --- | --- |
| f+1 rebooted clocks are ahead, from before their nodes' first interval or within an open one | The outage was that long, and clocks that stepped were repaired. Any running minority was frozen. At most f clocks are wrong, so holds must end |
| A rebooted majority has no right clock: at most f are behind their bounds, and the others are ahead | The outage was that long, and only the clocks that are behind are wrong |
| A site has not heard from a majority that has rebooted into an earlier time | It is merely cut off, and its `STALEGET` must not return expired keys |

Only the first is forced by the promise of timely expiry. The second could be refused by deleting rule T8. Then one reset clock would stop all expiry in a rebooted bare majority, which needs three faults fewer.
The third affects only local reads once a probe has arrived. A connection starts with one, but nothing orders it before the replica's messages, and an uncompensated peer needs a round trip.

## Review of related changes

**The earlier review's clock fixes.** Their tests and mutations hold. Its rules for taking a peer's holdover had no upper limit, and its rule for the lower end needed a majority; both are above.

**The sweep's order for unbound refunds** matches release 482090b, apart from bound refunds and one change: a search that found no unbound refund in 65,536 rows counted as complete.
A refund in a later row then recreated its counter with 4 seats, as `TestCounterWaitsForAnUnboundRefundBeyondTheSearchLimit` showed. The sweep waits again, as in that release, even if all refunds are bound.
An unlimited search could outlast the sweep's watchdog of 2 s.

**A backup and an export that span a step** keep every hold. Parts from after a step ahead are late by it, as documented. But one that also spanned `accept-time` succeeded, and 60 and 56 of its 200 holds were restored two hours early. It now fails.

**`TestRestoredHoldIsRefundedAfterScanOmitsIt`** is as strict as before. Its proxy only hides the other nodes' addresses. The three expectations are unchanged, and a proxy that is never called still fails the test.

## A second reading

The first argument holds: no surviving clock has measured the outage. The second and third are open wrong answers, not impossibilities.
Rule T8 stays for now, because deleting it stops expiry after a far more likely fault. A refusal that only `accept-time` lifts may serve both cases.
The two changed mutations each break a rule that their tests check. The older wait after a reset still lacks one.

[A later change](unrefuted-clock-ends-holds.md) takes up these three points.
