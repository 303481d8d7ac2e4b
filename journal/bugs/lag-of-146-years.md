# A restarted replica reported a lag of 146 years

Found by the developer who bounded the age of stale reads. That change makes a replica's staleness unbounded until it is first current, and `onetrip_lag_seconds` exported the same value.

The metric now limits staleness to the replica's uptime, and is still at least the age of the stable position. So `OnetripReplicaLagging` fires for a replica that never catches up.
`safe-to-stop` keeps the unbounded value: with the limit, it would count a replica in its first 2 s.

Test: `TestCutOffNodeIsNotReadyAndReportsFiniteLag`.
