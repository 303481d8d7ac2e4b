# One slow replica gets every site's commands refused

Row O5, `slow_replica_refuses_healthy_sites`, found by a model that tested under load.

[Stolen time](../design/stolen-time.md) has the three causes and the measurements of each change. Those changes, from f6eeb225, are restored: the slowest voter lowers no other site's limit if it can become
a learner, a replica reports only its own utilization, and a learner runs after its node's congested connections. The starved site's commands then load its neighbour.

`TestStolenTimeAtAllSitesRefusesNoCommandBeyondTheStarvedSite` had 18,799 `-OVERLOADED` at the six other sites before. Five of them now have no error in seeds 1 to 5.

## A starved replica never became a learner

Row T1: the coverage check of `test/promises -long` failed. A starved replica loses its vote at its first silence of 200 ms, long before four slow windows, and e80eb269 exempted every lagging non-voter from the speed check.
So it kept its priority over its node's clients, and had no backoff before its next vote.

Its stalls now count in each window in which the age of its stable position did not fall, unless it waits for a snapshot. A replica that gains on its backlog stays exempt.
So does one that [returns after an absence](replica-lags-under-overload.md#regression-the-returning-replica-became-a-learner), which this change at first delayed under overload.

`nodesim.TestStarvedReplicaThatHasLostItsVoteBecomesLearner` failed without the fix. So did `-rounds starved-overload -long -seed 21` on four cores, which now passes, as does seed 31.

## Open

Milan, which takes over the starved site's commands, refused 1,556 and 172 commands in two of those seeds. The test's requirement of no error there, and none at all after 4 s, is an intermittent expected failure.

The script's default of three sites still fails, as does any cluster whose other voters are a bare majority. The slow replica must then stay a voter, and the others admit no more than it executes.
Ignoring its delay would let its backlog grow without bound. Letting it leave would make the next failure an outage until it has caught up. Neither was tried:
each replaces `-OVERLOADED` by a risk of `-NOQUORUM` while a majority can talk.
Expected to fail: `TestStarvedReplicaOfThreeRefusesNoCommandElsewhere`.

`TestSlowestSiteCommitsDuringABulkLoadElsewhere` has the same three sites, and failed in some seeds for [another cause](late-arrivals-start-shedding.md).
