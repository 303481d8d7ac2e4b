# A coordinator with slow links delayed refunds

**Found by** `nodesim.TestCoordinatorWithSlowOutboundLinksDelaysNoRefund`. In 2 of 24 seeds a refund took over 1 s, and other sites' writes took 2 s.

**Cause.** The coordinator stood by, and then ran the ballot for its own removal over its slow links, which took 0.7 s. The old epoch then waited
for its last proposals until the stall timeout.

**Fix.** A leaving site ranks behind the voters that stay. The [immediate seal](slow-inbound-links-stall-other-sites.md) for a leaving site with a backlog removes the second wait.
With both, the slowest refund of the 24 seeds took 0.55 s. They were not measured apart.

**Cost.** The ballot for a draining coordinator starts a one-way delay later.

**Test.** `sim.TestSlowCoordinatorLeavesItsBallotToAnotherSite`.
