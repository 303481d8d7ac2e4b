# A coordinator with slow links delayed refunds

**Found by** `nodesim.TestCoordinatorWithSlowOutboundLinksDelaysNoRefund`. In 2 of 24 seeds a refund took over 1 s, and other sites' writes took 2 s.

**Cause.** The coordinator stood by, and then ran the ballot for its own removal over its slow links, which took 0.7 s. The old epoch then waited
for its last proposals until the stall timeout.

**Fix.** A leaving site ranks behind the voters that stay. The [immediate seal](slow-inbound-links-stall-other-sites.md) for a leaving site with a backlog removes the second wait.
With both, the slowest refund of the 24 seeds took 0.55 s. They were not measured apart.

**Cost.** The ballot for a draining coordinator starts a one-way delay later.

**Test.** `sim.TestSlowCoordinatorLeavesItsBallotToAnotherSite`.

**What remains.** At b59722e8 with the [FIFO run queue](simulation-does-not-replay.md), one of 12 seeds had a refund after 1.03 s, and the others at most 0.75 s. None of 12 exceeded 0.8 s at bce75fd3.
In that run the coordinator stood by only 2 s after its links had become slow, and the other sites' writes took up to 1.4 s until the census. The refund waited with them.
The next commits gave that seed another schedule, and nothing was fixed. So about one change of the protocol in 25 can be expected to fail this test.
