# The last holds of a burst took three round trips

**Found by** `TestReturningSiteServesClientsWhileItOpensAndCatchesUp`, for about one seed in six.

**Symptom.** A write at the returning site's nearest neighbour took 656 ms, against a limit of 500.

**Cause.** The commands that had waited for the [detour](detour-takes-three-round-trips.md), about 400, arrived within 10 ms, and queued on the links for 70 ms.
The [shorter margin](hold-lasts-two-round-trips-too-long.md) of a stamp covers only delays that were measured before, so three voters rejected the last stamps.

**Fix.** If over 64 requests are unfinished, and the new ones take more than a quarter of the links' budget, the margin is at its limit for 100 ms.
A first version judged each flush alone, and missed one in the middle of the burst.

**Cost.** The relative deadlines of those 100 ms are as late as all were before the shorter margin.

**Test.** `replica.TestOnlyABurstThatQueuesRaisesTheStampMargin`.

## The whole burst arrived after the closes

**Found by** the same test. At 84fa812f it failed 2 of seeds 1 to 8, and at 6a67d0c6 none. Reverting 2ae7c20a changed no latency of that second in six seeds.

**Symptom.** A write at Singapore took 638 ms.

**Cause.** An idle link's send budget is 200 ms of its recent traffic, and one flush could propose all of it. About 450 commands of the returning site arrived together, and some 110 writes left in one message.
A message is delivered only as a whole. On links of 500 kB/s it exceeded the close slack of 50 ms, so three voters rejected 120 proposals. Their retries added to the queue, and later holds waited for a confirmation of their time bounds.
No write waited for rule 22: the burst was proposed on arrival, and the epoch did not change for 6 s more.

**Fix.** A flush proposes requests for a quarter of the budget, or 4 KiB. The rest get later timestamps, and the voters see the delay grow from message to message, which their closes follow.
Seeds 1 to 8 pass. In the two that had failed, the neighbour's slowest write takes 386 and 184 ms, against 638 and 600.

**Cost.** A burst above a quarter of the budget takes up to four times as many flushes. This was not timed on real processes.

**Test.** `replica.TestBurstIsProposedInFractionsOfTheSendBudget`.

The shifted schedule makes seed 1 of `TestSlowestSiteCommitsDuringABulkLoadElsewhere` fail, with five `-OVERLOADED` in the second after a planned switch. That open bug shows in 2 of seeds 1 to 20 with this fix, and in 1 of seeds 1 to 8 without it.
