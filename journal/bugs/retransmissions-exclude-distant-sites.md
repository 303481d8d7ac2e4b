# Retransmissions on long links fail commands

**Found by** a model that tested the fixes of failure detection.

**Symptom.** Five sites had round trips of 350 to 560 ms, 1% loss and 20 clients. Failed commands of 2,000 to 3,400, on real processes:

| Build | 20 s with five sites, and the kill of two | 20 s with three sites |
| --- | --- | --- |
| 387382e | 137 | 88 |
| With the round trip in the silence timeout | 11 | 0 |
| [With 200 ms again](silent-site-stays-live.md) | 170 | 145 |
| With the first fix, two runs | 169 and 154 | 12 and 7 |
| With the second, three runs | 0, 0 and 14, all at the kill | 0 |

With round trips of 150 to 240 ms, no command failed.

**Cause.** A retransmission stalls a link for a round trip, which exceeds the silence timeout. Sites lose their majority, and are excluded and admitted in turn.

**First fix.** A replica whose majority depends on silent sites keeps them for a round trip, since it could not exclude them anyway. It proposes nothing meanwhile, so a write at a site that really is cut off is still refused.
That refusal, or a detour, comes later by the round trip's excess over 175 ms. `sim.TestBareMajorityOutlastsRetransmissionWithoutProposing` shows it.

**Second fix.** A site whose links all stall still looked silent. `replica/retransmission.go` now recognizes a retransmission on a link of over 250 ms, and remembers it for 30 s.
Failed writes in the simulator, summed over eight seeds, with five sites 500 ms apart under `advance-close` and 1% loss that begins everywhere at once. Each row includes those above it:

| Change | Failed writes |
| --- | --- |
| None, in the first 10 s of 20 | 9,884 |
| A lossy link's silence timeout is its round trip | 1,462 |
| A voter that some site hears may lack a majority for the stall timeout. Links are recognized one by one, over about 2 s | 309 |
| A request that timed out after one exclusion seals no epoch. That seal is meant for clock errors, which exclude the retry too | 144 |
| With one lossy link, the closes over every origin allow for a retransmission. A rejected proposal was retried only after 1.6 s | 70 |

**Not kept.** Widening only the closes of the lossy link itself gave 110. A longer stall timeout changed nothing.
Extending the silence timeout of all links after a loss on one helps too, but would give up the 200 ms on links without loss.

**Cost.** While a replica has a lossy link, a crashed origin delays writes by up to a round trip more, and a site that can send but not receive is excluded up to two rounds later. Links of at most 250 ms, which include those of ring7 unless they queue, never count as lossy.

**Tests.** `sim.TestRetransmissionsOnLongLinksFailNoWrite` and `TestRetransmissionsStartNoEpoch`. `TestOnlyRecentLossOnItsOwnLinkExtendsSilenceTimeout` and `TestLossyLinksStillExcludeFailedSite` bound the cost.

**What remains.** Until the first retransmission has arrived, a stall cannot be told from a crash. If most links stall in that first round trip, proposals are rejected, and their retries miss the deadline.
`TestOnsetOfLossOnLongLinksFailsNoWrite` is expected to fail: 21 of 735 writes do at 600 ms. A real failover that meets retransmissions can also exceed the request timeout.
