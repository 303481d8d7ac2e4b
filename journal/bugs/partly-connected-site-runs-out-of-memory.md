# A partly connected site runs out of memory

A model that tested [the fix for stalled partitions](stalled-partition-fills-the-disk.md) cut links between five processes, and found two states that it had missed.

| State of the site | Before | With the fix |
| --- | --- | --- |
| Linked to one other site, while four take writes | It retains every byte, as at 387382e, and passes 256 MiB of memory after 200 MiB of writes | At most 78 MiB during 400 MiB of writes |
| Second in a chain of four, of which the third has rebooted, under `fixed-quorum` | It stays ready, answers `-UNKNOWN`, and retains 130 kB more each second | It answers `-NOQUORUM`, is not ready, and does not grow |

## Causes

The first site received all proposals by relay, but read the durable positions only from its direct peers. They were no majority, so its floor never rose.

The second reached three voters, one of them by relay, so it served, and its closes followed the clock. Its scheme could not commit with those. Its connected acceptors were too few for a ballot,
so nothing froze the epoch.

## Fix

A peer's floor is a position that a majority holds durably, so it counts as that evidence. The replica's own store and the sites that lag still limit its floor.

A replica whose stable position has stood still for 3 s serves only while its connected acceptors suffice for a seal. The cost is that a site which reaches its majority only through relays
may not resume after an outage until another link returns. No format changed.

## Tests

`TestPartlyConnectedSiteDiscardsItsLog` and `TestSiteThatCanNeitherCommitNorRecoverRefuses`. A simulation of 600 random sets of cuts, a third of them with reboots, then showed no steady growth at any site in 30 s.
