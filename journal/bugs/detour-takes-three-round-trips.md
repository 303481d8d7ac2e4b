# A busy site's detour took up to three round trips

**Found by** a model that compared the manual with that of 387382e.

**Symptom.** Of 2,000 concurrent writes at a site without its replica, many went to a farther site than the nearest.

**Cause.** The router [added a cost for each outstanding request](../design/returning-site.md) to a link's round trip, to spread the load.

**Fix.** The spread is undone. A pipelined flow still leaves a site once another serves that is a quarter nearer. In 387382e it stayed for as long as it was busy.

**Cost.** The nearest site gets twice its load again. If its processors lack that headroom, it refuses the excess or stands by. This was not measured again on real processors.

**Tests.** `router.TestBusyDetourUsesOnlyTheNearestSite`. `TestBusyDetourMovesToANearerSiteThatServesLater` replaces the test of the spread, with the same load and check of order.
