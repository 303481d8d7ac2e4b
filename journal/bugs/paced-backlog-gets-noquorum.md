# A backlog on a saturated detour got `-NOQUORUM`

**Found by** a model that traced [unknown outcomes on a detour](connections-exceed-detour-lease.md). Three of five bursts had `-NOQUORUM` although a majority served.

**Cause.** A request that misses its start deadline in the router gets `-OVERLOADED` only if it is marked as throttled. A wait for a link marked the flow's first request, and those submitted later.
It missed those that were already queued, as during a change of route. They got `-NOQUORUM` if the next change of route outlasted their deadline.

**Fix.** The start of a wait marks all waiting requests of the flow, which costs one pass over them.

**Test.** `router.TestBacklogFromARouteChangeGetsOnlyOverloaded` fails without the fix. On real processes, five bursts before the fix and five after it had no `-NOQUORUM`, so the original ones may have had another cause.
