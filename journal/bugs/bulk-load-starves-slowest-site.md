# A bulk load made the slowest site refuse all of its commands

**Found by** a model that checked a record of clients' requests.

**Symptom.** Three sites had a cache of 32 MiB and 172 MiB of rows. Three connections overwrote them in pipelines of 3,000 `SET`s.
At one site, a connection with a single `INCR` in flight got only `-OVERLOADED` for 2 to 8 s. At 387382e no such series lasted over 1 s in the finder's runs.
In five later runs of 387382e they lasted 1.9 to 4.3 s, and four had `-UNKNOWN` too.

**Cause.** A replica that lags by over 600 ms admits nothing, since its writes would time out as `-UNKNOWN`.
The other sites never lower their limits below 512 units, which can keep it that far behind. Its commands took no detour, and three sites have no spare voter for a standby.

**Fix.** After eight windows of the limiter in that state, in which no other voter is saturated, the replica is impaired: it keeps voting, and the router sends its clients to another site.
It returns the operations that wait for admission, and serves again after eight windows below 300 ms. Requests move by the existing rules: a flow changes its route only once nothing is outstanding, and only a request without an attempt is returned.

**Rejected.** A lower minimum at the other sites would let one slow site stop the healthy ones. Admitting at the slow site would bring back `-UNKNOWN`.

**Failed attempts.** Checking the other voters only in the last window sent one site's commands elsewhere in an overload of all sites. Returning after one window made the replica change its state twice in 23 ms.
While the waiting operations stayed at the replica, later ones of their connections waited up to 2 s for them, and 4 of 30 simulations had `-NOQUORUM`; now none of 90 has an error.
Reporting such a wait as `-OVERLOADED` in the router failed its fault tests, since a late reply does not show that load was the cause.

| Measurement | Before | After |
| --- | --- | --- |
| Longest series of refusals, in runs of the symptom on four busy cores | 7.0, 2.0, 7.3 and 3.1 s | 3.1, 1.0 and 0.8 s |
| Refusals of the booking load at a simulated site that is six times slower, in 5 s of bulk load elsewhere | 1,085 | 0 |

**Cost.** The node fails `/readyz` meanwhile, `safe-to-stop` does not count it, and its commands take a further round trip. Its own bulk load is then no longer refused, and can keep it behind until that load ends.
If the onset gives `-UNKNOWN`, as at a simulated site that is twelve times slower, the commands behind those writes on the same keys now get `-NOQUORUM` instead of `-OVERLOADED`: about 60 beside 55 unknown outcomes.

**Tests.** `nodesim.TestSlowestSiteCommitsDuringABulkLoadElsewhere` and `partition.TestBulkLoadLeavesTheSlowestReplicaAShare` fail without the fix. The model of the latter now forwards a site's operations, and counts their start at any site.
`TestOverloadOfAllSitesCausesNoDetour`, `TestDetourLastsAsLongAsTheLag` and `TestLaggingReplicaReturnsItsWaitingOperationsInOrder` cover the failed attempts.

## What remains

While two replicas are saturated, neither takes a detour. A replica learns only the two highest delays, so it cannot tell that from an overload of all sites, in which commands would move from site to site.
`TestBulkLoadLeavesTwoSlowReplicasAShare` is expected to fail. A store with a backlog also refuses writes for 2 s before its replica is impaired. The series of 3.1 s after the fix was in a run with two lagging sites.
