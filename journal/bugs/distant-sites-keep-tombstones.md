# Distant sites kept the rows of every expired key

**Found by** a model that tested the core.

**Symptom.** Three sites were 560 ms apart, with no fault and 5,000 live holds. After 30,000 other keys had expired, the rows took 7.5 MB instead of 0.46 MB, and stayed so.

**Cause.** An interval counted as closed only up to 500 ms, but right clocks make it as wide as a round trip, which may be 600 ms. So no deadline was ever settled, and no holdover formed.
With over 4,096 provisional deadlines the sweep clears no tombstone.

**Fix.** The limit is 5/4 of the widest sample if that is more, up to 750 ms. Round trips of up to 400 ms keep the earlier limit.

**Cost.** At a node with a longer round trip, a clock that is wrong by up to 250 ms more counts as agreeing. That can only delay expiry.

**Test.** `TestIntervalClosesAtTheLongestSupportedRoundTrip`.
