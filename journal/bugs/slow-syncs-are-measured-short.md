# Syncs of about 240 ms give -UNKNOWN for as long as they last

Row O6, `slow_syncs_give_unknown_outcomes`, found by a model that tested under load.

A replica refuses writes after three syncs in a row of 225 ms or more. It measured a sync with the clock of its previous step, which is up to 25 ms old, so such a sync often counted as fast and reset the count.
The replica then admitted writes that were closed over until their deadline. `NotifySynced` now takes the current clock. That costs nothing.

`TestSyncIsMeasuredUntilItsEndAndNotTheLastStep` checks the measurement. `TestSyncsJustAboveTheSilenceTimeoutGiveNoLastingUnknownOutcome` had 875 `-UNKNOWN` in 13 s, and has 26 to 69 in five seeds.

## The remaining -NOQUORUM

The test still had 213 to 583 `-NOQUORUM`. A replica with a slow log returns writes with `-OVERLOADED`, and they wait in the router for another site. The commands behind them in their flow reached no replica,
or reached it too late, and the router took that for a missing majority. They now get the refusal of the write that they waited for. Eight seeds have 5 to 47 `-NOQUORUM`, all within 5 s of the onset
and nearly all behind an unknown write on their key. That costs nothing.

The test's check for no failure other than a refusal after 4 s was wrong: it counted the commands that the load cannot send while no sale opens. It now subtracts those, and passes.

The writes in flight at the onset still get `-UNKNOWN`, 37 to 72 in those seeds. Nearly all later ones are refused while the syncs are slow. Expected to fail: `TestOnsetOfSlowSyncsGivesOnlyOverloadRefusals`.

## Late replies after a full restart

`restart_with_large_store_replies_late` is of the same row. Until a store has opened, no slot has a known owner, so the router holds every command for 1.9 s. At each tick it routed all of them again under its mutex,
which was 17% of that script's profile. It now does so only if one may start or half have expired, so each is routed again about once instead of 19 times. Test: `router.TestTickRoutesNoTaskAgainWhileItsOwnerIsUnknown`.

That removes a cost, and is not shown to be the cause. The script passed once before the change and once after it, with slowest replies of 3.5 and 2.4 s.
In the node simulator, replies stay in time if the opening nodes lose 80% of their time (`TestRestartOfAllSitesWithSlowStoresRepliesInTime`). They are late if those nodes are also
[too slow to read their input](unknown-writes-under-cpu-overload.md#more-commands-than-a-node-can-read). Expected to fail: `TestRestartOfAllSitesOnStarvedProcessorsRepliesInTime`.

A restart of 35 nodes on separate machines had 2,476 commands without a reply, all at one site whose other writes were answered within 2.6 s. That suggests one stalled connection rather than a starved node.
It coincided with a node's execution of its log, which the simulator cannot overlap with its connections. The cause was not found.
