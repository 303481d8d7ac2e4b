# Version gating and changed tests, from bce75fd3 to 351318ec

## Gating at cluster version 2

The review read the changes to execution, payloads, messages, calls and files, and compared the uncertain ones with the source of 0.5.0 (06045ccd). It found no gap in the code.
It did not read the row table, the forecasts' scheduling, the backup client, or the range 06045ccd..bce75fd3. Only the runs below cover those.

| Change | Why 0.5.0 can run beside it |
| --- | --- |
| Subtransactions in pieces, `TrimPiece` | They need `allowsVerdicts`. Without it the header has no flag, and `TrimPiece` returns its argument |
| Guards | `selectGuard` checks the version |
| Relayed reports, provisional verdicts, `answerMajority` | They follow a piece with verdicts. Subscriptions use the queries and answers of 0.5.0 |
| Delays in the router's header | `serializeHeader` checks the version |
| Pause of writes, pins, barriers | Their requests are refused. A zero `PausePhase` and empty `Pins` are not encoded |
| Costs of `XPENDING` and of `ACKED` trims | They depend on the payload's version. With no reserve, the new return is unreachable, since `chargeBytes` fails first |
| `encodeCheckError`, varints, the cached token bound | They give the same bytes |
| Steps that name only some slots | 0.5.0 checks the markers of the named slots, and keeps the sequence in the first |
| Batches of slots | `GetLimits` keeps one fence and 4,096 buckets. 0.5.0 ignores the JSON fields `membership` and `next_position` |
| A purge that leaves tokens | **Not gated.** 0.5.0 deletes them when it imports the slot again, and a backup reads only owned slots |

Two statements of the changelog are corrected. It marked the last row with †. It also omitted that `change_retention` must be removed before a rollback, since 0.5.0 refuses that key.

## Mixed clusters

Each run had three sites with two nodes, half of them 0.5.0 and half 19c0a17c, under bookings with 30% carts. Every history passed, and all digests were equal.

| Run | Checked calls on sales | Errors |
| --- | --- | --- |
| Each node paused for 1.5 s, one node of each binary wiped, then the halves exchanged. Run twice | 246,000 | 211 and 447 |
| 8,192 slots moved away and back, with the halves exchanged during each move. Run twice | 246,000 | None |
| `backup --follow` of each binary at a node of each, a resize to three nodes a site, and `backup` and `verify` of each binary | 280,000 | None |

After the load, the last cluster shrank to two nodes a site, returned to 0.5.0 and passed its `verify`. `check-backup` of 0.5.0 accepted the four following backups. `writes pause` and `slots pin` were refused.

**No committed test moves slots between the two binaries.** `TestRollingUpgradeFromReleasedBinary` also has no booking carts. The second run is that test's setup with `CartShare = 0.3`,
`requestRebalancing`, and `replaceBinaries` once 6,000 slots remain. It takes 90 s.

## Changed tests

Those of backups, the change feed and slot moves were not reviewed. No test or mutation was deleted, and no existing seed or numeric limit was loosened, apart from the following.

| Test | Finding |
| --- | --- |
| `TestSlotMigrationStepBypassesFullAdmissionQueue` | **Weaker, restored.** Without the step's charge it passed for a dropped step. It now counts the replica's requests |
| `TestSeparableHotCartsOnBusyProcessorsAreOnlyRefused` | **New, at half the slowdown of its twin, and the product fails at the twin's.** At 40, seeds 6, 7 and 8 of 10 give 30, 105 and 5 `-UNKNOWN` among 12,000 carts. At 20 all ten pass. The twin keeps 40, and passes all ten. The known issues list such replies on starved processors |
| `TestOnlyALastingOrLongBacklogMovesClients` | Its durations are 1.5 s longer, which is the new rule for bursts. A backlog of 300 ms thus moves clients after 2.2 s instead of 0.7 s. Its last case follows `maxBacklogDelay`, from 500 to 800 ms |
| `TestTransactionFindsASiteWhileEachHasASlowReplica` | The far site is 200 ms away instead of 1 s, since routers now weigh the distance |
| `TestOnlyReadsOfEvictedRowsAreRefusedWhileTheDiskIsBehind` | A read is refused after `MaxWait`, which is the new rule. The check with an idle disk remains at its end |
| Cluster model of flow control | It now supplies `IsMajoritySaturated`, as the product does. Its limits are unchanged |
| `TestRuleX25OnlyProposalsBehindAnUnsyncedSubtransactionRequireItsInput` | As strict. The check for an empty map went with the map, and five cases of collisions are new |
| `TestQuickSeeds` | As strict. It exempts only the two new counts of guards, which `guard_test.go` in `nodesim` requires |
| Harness of pieces | It executes trimmed pieces. The tests of forecasts still execute whole ones |
| `TestLostWriteGetsOnlyARecordedReplyOfItsDuplicate` | Its refused successor is now in `TestLostWriteStaysUnknownOnceACommandWasRefusedForThat` |
| `TestRuleV7AppliedPieceSurvivesSuspensionAndRestart`, `TestSeedReplaysExactly` | Stricter: the first waits for applied pieces, and the second adds a real timer |
| New calls of `SkipIfShort` and `t.Parallel` | `make test-all` still runs those tests |
