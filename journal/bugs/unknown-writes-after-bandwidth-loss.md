# A sudden loss of bandwidth gave many writes `-UNKNOWN`

Found by a model that audited the documents' caveats. With every link at 50 kB/s under `leader`, 126 of 700 writes of 10 kB had an unknown outcome, and 7 succeeded.
Under the other schemes none succeeded.

## Causes and fixes

The earlier explanation was that those writes had already been sent. A trace of the attempts showed that most had not.

| Cause | Fix |
| --- | --- |
| A request that had waited for a link was proposed until its very deadline | On slow links it needs a third of its timeout, and 1.5 times the duration of recent attempts |
| Pacing stopped only when a proposal had waited 100 ms. The proposals of those 100 ms took 2 s | At most eight send budgets of proposals wait for a link |
| Each site forwarded what its own link carried, and the delegate had to send all of it | The sites of a delegate share 24 budgets |
| A delegate issued its own requests before forwarded ones, and reported a wait only to the site that had it | Forwarded proposals go first, and their wait pauses all of the delegate's sites |

Unknown outcomes and successes in the simulator, which has no admission, for 3 s of a load of 1 MB/s at each site:

| Each link | `advance-close` before | After | `leader` before | After |
| --- | --- | --- | --- | --- |
| 500 kB/s | 424; 1,419 | 0; 1,585 | 885; 103 | 0; 191 |
| 125 kB/s | 233; 154 | 0; 369 | 201; 21 | 0; 53 |
| 50 kB/s | 126; 0 | 0; 120 | 177; 7 | 0; 18 |
| 30 kB/s | 99; 0 | 0; 49 | 149; 3 | 5; 7 |

The runs before already had a first version of the [standby for slow inbound links](slow-inbound-links-stall-other-sites.md).

## Failed attempts

- A seal once forwarded proposals had waited 700 ms gave up to 208 unknown outcomes where there had been none.
- Requiring half of the timeout refused part of the burst in `TestBurstOnSlowLinksIsSentOnlyOnce`, which the links carry in time.
- With the short queues, a leader's sites took its delay for their own and stood by, and the switch gave 288 unknown outcomes. A delegate's recent queue now rules that out.
- A site's share first counted proposals in transit. A step to 21,000 writes a second under `leader`, with TCP's slow start, then refused 22,000 commands instead of 14,400. It now refuses 5,600.

## Cost and remainder

A write that has waited 1.7 s for slow links is refused, although it might have succeeded. Links that keep up cost a few comparisons in each flush.

What is sent before a loss can show is beyond refusal. In the last row that is one write of each site, and the seven need 2.3 s of the leader's links without headers.
On a real network it is up to a round trip of the load. The duration of the next attempt is also only an estimate: two of 20 runs under `leaderless` and `fixed-quorum` had 2 or 3 unknown outcomes.

The tests are `TestSuddenBandwidthLossGivesNoUnknownOutcome` and `TestLastingBandwidthLossGivesNoUnknownOutcome` in `internal/sim`.
