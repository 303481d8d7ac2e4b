# Retransmissions on long links fail commands

**Found by** a model that tested the fixes of failure detection.

**Symptom.** Five sites had round trips of 350 to 560 ms, 1% loss and 20 clients. Failed commands of 2,000 to 3,400, on real processes:

| Build | 20 s with five sites, and the kill of two | 20 s with three sites |
| --- | --- | --- |
| 387382e | 137 | 88 |
| With the round trip in the silence timeout | 11 | 0 |
| [With 200 ms again](silent-site-stays-live.md) | 170 | 145 |
| With this fix, two runs | 169 and 154 | 12 and 7 |

With round trips of 150 to 240 ms, no command failed.

**Cause.** A retransmission stalls a link for a round trip, which exceeds the silence timeout. Sites lose their majority, and are excluded and admitted in turn.

**Fix.** A replica whose majority depends on silent sites keeps them for a round trip, since it could not exclude them anyway. It proposes nothing meanwhile, so a write at a site that really is cut off is still refused.
That refusal, or a detour, comes later by the round trip's excess over 175 ms. `sim.TestBareMajorityOutlastsRetransmissionWithoutProposing` shows it.

**What remains.** A site whose links all stall looks like a silent one, which must be excluded after 200 ms. Each such epoch takes much of a request's timeout at these distances.
`sim.TestRetransmissionsOnLongLinksFailNoWrite` is expected to fail: 232 of 2,500 writes fail, against 730 before. Not tried: a longer timeout only for links that have lately retransmitted.
