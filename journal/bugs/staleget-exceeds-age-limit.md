# `STALEGET` exceeds its limit on age

**Found** by a model that tested the commands, and by one that followed leads in the core.

**Symptoms.** With a site's inbound traffic delayed by 8 s, its `STALEGET` returned values 8.0 s old; the limit is 5.5 s.
With a limit above an hour, a restart made data of any age count as one hour old.

**Causes.** The age was the protocol clock minus the stable timestamp. That clock assumes symmetric delays, so it falls behind by half of a one-way delay and
hides half of the age. The age at start was a constant.

**Fix.** The age no longer uses that clock. Every 50 ms a replica starts a barrier without reads (`replica/staleness.go`). Once the stable position has
passed all that it names, the state has every write that was executed anywhere before the barrier, which the replica's own monotonic clock dates.
Peers answer it by the acknowledgement that each message carries anyway. An ordinary barrier would have kept dormant partitions awake, and
could have delayed the reads behind it. Until the first one completes, the age is unbounded.

**Cost.** No message or byte. `onetrip_lag_seconds` is very large, instead of 3,600, until a started replica is current.

**Tests.** `replica/staleness_test.go`. In the original script the highest age is now 5.4 s.
