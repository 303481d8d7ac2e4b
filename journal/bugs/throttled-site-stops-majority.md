# One site with throttled links stopped the other six

Found by a model that tested the replication core. With the leader's outbound links limited to 8 kB/s by a proxy, no site committed for 59 of 60 s.
A throttled coordinator delayed refunds by 40 s, which the sweep at its [successor](../design/coordinator.md) had already fixed.

## Cause

The queue was in the network, so messages kept arriving, ever older, and the site never counted as silent. Every other judgement used its own outdated reports.

## Fix

A peer counts as silent if its messages are over 1.25 s old, by both their transit and the round trip, while a majority is three times faster.
The rules for cut links then apply unchanged: one such link is relayed, and a site with many is dropped. If all links are slow, or the site is needed, nothing changes.

That alone left the other sites waiting 2.3 s longer in the simulator. The old messages kept the stable position moving, so the old epoch never counted as stalled.
It is now sealed at once.

Meanwhile healthy sites stood by, because their writes were late and they lagged. Their return 4 s later caused two more switches, and writes of over 600 ms.
Neither counts any more while a site's delegate is far slower than its other peers.

The finder's script now shows 2.4 s without a commit. Writes in flight during that time can still get `-UNKNOWN`.

Tests: `sim.TestSiteWithQueuedMessagesIsExcludedAndReturns` and `nodesim.TestLeaderWithQueuedMessagesIsReplaced`.
A value of 900 kB on slow links was already fixed by [chunks](../design/large-payloads.md); `sim.TestOneLargeWriteOnSlowLinksStopsNoOtherSite` covers it.
