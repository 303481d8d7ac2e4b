# A hold lasted two round trips too long, or took two to commit

Found by a model that tested the core.

## Symptom

With round trips of 200 ms, a hold was confirmed 400 ms after its deadline. Under `fast-quorum`, with five near sites and two distant ones, every write with a relative deadline took 525 to 600 ms instead of 244.

## Cause

The margin of [rule T9](../design/frozen-clocks.md) was the median round trip. The upper end already includes the one-way delay to a majority, so that counted the transit again.
It also ignored which acceptors the scheme needs, and the distant ones rejected every first attempt.

## Fix

A scheme that needs more than a majority takes its margin from the last acceptor that it needs.

The upper end is now raised only to the expected arrival at the farthest voter, plus 10 ms and the measured jitter. The earlier margin remains as a limit.
The estimate includes two delays that the attempts below did not model. A link with slack sends up to 15 ms late. A distant voter also delays its redundant vote by up to 25 ms, so a stamp is now judged when it arrives.

The first version let 12 ms of jitter push Singapore beyond its longest round trip, which one seed showed. The part for the farthest voter, which only a failover needs, is now capped below that.

On ring7, no hold is confirmed one round trip to its site's farthest peer after its deadline: 0 of 1,120 over 40 seeds, against 28 of 28 before. The original case confirms 0 of 5 holds.

## Cost

A site whose clock is ahead now rejects more stamps. With clocks 5 s ahead on ring7, one run of 8 s each gave a median write of 219 instead of 152 ms with two wrong sites of five,
and a p90 of 545 instead of 240 ms with three of seven under `fixed-quorum`. No write failed.

## What remains

With equal round trips R, a proposal arrives after R/2, and the lower end lags by R/2. So any allowance for a sync or for jitter is beyond the round trip, and without one about every first attempt is rejected.
Dating the deadline without the margin, and checking it with one, would let a shorter freeze end a hold early.

## Failed attempts

Both raised the upper end only to the expected arrival at an acceptor, plus about 50 ms. No hold was then confirmed 320 ms late. Both were undone.

| Acceptor | Result |
| --- | --- |
| The last of the nearest alternative (c140579) | The other sites rejected, and a failover needs their votes. `TestFault11MinorityRefusesUntilPartitionHeals` failed with a write of over 1 s. Runs without faults had shown about 20 times the rejections, but no more retries |
| The farthest connected site (8417530) | That test passed 16 seeds. `TestLeaderWithQueuedMessagesIsReplaced` failed 4 of 20 runs, against 0 of 20, with writes of about 700 ms as a site rejoined. The cause was not traced |

With the present margin, the first test passes seeds 1 to 40, and the second 1 to 20. The first failed 2 of 60 seeds before any change of the margin.

## Tests

`TestHoldIsNotConfirmedOneRoundTripAfterItsDeadline`, `TestStampMarginCountsTheTransitOnce`, `TestJitterOfTheFarthestVoterKeepsADeadlineWithinOneRoundTrip`, `TestStampIsJudgedAtItsArrival` and `TestStampCoversAQuorumBeyondTheMedianPeer`.
`TestRelativeDeadlineIsAtMostOneRoundTripLate` requires no margin at all, and is expected to fail.
