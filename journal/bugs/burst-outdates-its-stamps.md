# The last holds of a burst took three round trips

**Found by** `TestReturningSiteServesClientsWhileItOpensAndCatchesUp`, for about one seed in six.

**Symptom.** A write at the returning site's nearest neighbour took 656 ms, against a limit of 500.

**Cause.** The commands that had waited for the [detour](detour-takes-three-round-trips.md), about 400, arrived within 10 ms, and queued on the links for 70 ms.
The [shorter margin](hold-lasts-two-round-trips-too-long.md) of a stamp covers only delays that were measured before, so three voters rejected the last stamps.

**Fix.** If over 64 requests are unfinished, and the new ones take more than a quarter of the links' budget, the margin is at its limit for 100 ms.
A first version judged each flush alone, and missed one in the middle of the burst.

**Cost.** The relative deadlines of those 100 ms are as late as all were before the shorter margin.

**Test.** `replica.TestOnlyABurstThatQueuesRaisesTheStampMargin`.
