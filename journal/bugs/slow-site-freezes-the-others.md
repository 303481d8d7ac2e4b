# A site with heavy jitter stopped the other two

**Found by** a model that tested failure detection. It saw one stall of 4 s, with up to 900 ms of jitter at one of three sites.

**Symptom.** With round trips of 300 ms, the other two sites answered `-NOQUORUM` and `-UNKNOWN` in 1 of 3 runs on real processes, and in 7 of 8 simulations under `auto`.

**Cause.** Ordered delivery makes nearly every message wait for the highest jitter, so the site's round trips are about 2 s. Its own requests time out, and it seals the epoch.
The first phase freezes every replica. The others then left its ballot alone, since it was not silent for long enough.

**Fix.** In a frozen epoch, a replica preempts the ballot of a peer whose quorum delay is over 200 ms and three times its own. Both delays are those in the headers, so the relation holds in one direction only. Any ballot is safe.
Such jitter can also count as [loss](retransmissions-exclude-distant-sites.md), which avoids some of those seals. No command failed elsewhere in 3 real runs and 48 simulations under `auto`.

**Cost.** One more ballot.

**Test.** `sim.TestSealOfFarSlowerSiteFailsNoCommandElsewhere`.

**What remains.** Under `leader` and `leaderless`, commits can need the slow site. The likely cause is that in the first second its lowest transit is still the old one, so nothing shows that it is slow, and it is not silent either.
Commands fail elsewhere in 13 of 96 simulations, against 20 before, mostly within seconds of the onset. `TestSuddenDelayOfLeaderFailsNoCommandElsewhere` is expected to fail.
