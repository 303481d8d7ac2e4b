# With an asymmetric link, one wrong clock misdated writes

**Found by** a model that tested the restore to a time. It is open, and 8ff99cab has at least the first case too.

**Symptom.** The scheme was `leaderless`. Links to one of three sites took 400 ms, and those from it 10 ms. One node had a wrong wall clock.

| That clock | `restore --until` |
| --- | --- |
| 300 ms ahead, at another site | Lacked answered writes of both other sites, which were dated 174 ms after their replies |
| 400 ms behind, at that site | Had its writes that were sent 195 ms after the time, without writes that were answered 170 ms before them |

The error is at most half of the difference between the delays. Runs passed with right clocks, and the second case passed with `auto`.

**Cause**, from the code. The [fix for asymmetric delays](write-is-dated-before-its-request.md) compares each site's protocol clock with its wall clock. So `measureProtocolLags` mixes a peer's wall-clock error into its lag.
In the first case two of three lags are high, and so is their median. In the second, the error cancels the site's real lag.

**No fix was attempted**, since no time was left to test one. Probes cannot tell a wall-clock error from an asymmetric delay that explains the same readings.
The first to try: use each peer's holdover bounds to detect a step, and keep its earlier lag then. That would not help a node that starts with a wrong clock.

**Test.** `nodesim.TestRestoreDatesWriteOfLaggingOriginWithClockSkew` is an expected failure, for the second case after a step. Its check passes with a right clock. The first case has no test.

**Later.** From cluster version 3 on, [barriers](../design/restore-barriers.md) close the open cases, and their tests pass.
