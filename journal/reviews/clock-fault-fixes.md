# Review of seven fixes for clock faults

A model that wrote none of them tested 128b54d0, 3cf6c74b, b7eff015, 342bca4c, ffc7dc2b, 56090cb6 and 96317749, mostly with right clocks. It saw no regression.

## What held on real processes

| Fix | Run | Result |
| --- | --- | --- |
| Passed-on writes | Five sites, a fallback route, pauses of both hops and restarts of the second. With 05be01f4, with new middle nodes, with a new sender, and after `upgrade finalize` | No reordering. Errors only after a kill, as in 05be01f4. The replicas were equal |
| Reads after `-UNKNOWN` | Three sites, with local reads off and on. One node's clock was off by an hour either way, or by 400 ms, also across reboots. Jitter and a pause | No error, and no reply above 310 ms |
| All | A recorded history of 150 s on seven sites, with killed and paused nodes, a partner outage and a slot move | 87,812 acknowledged writes, and no violation |
| Repeated cuts | Seven exports of 48 partitions on five sites, six with a cut link and two of those with a paused site. Exports of two partitions during pauses of 1.6 s | Each was a prefix, and split no transaction |
| Dates of followed writes | Nine restores to a time, under pauses, a restart, jitter, three schemes and a clock error of 300 ms | No missing or later write, without any margin |
| Deadlines of a cart | The original script | It passes |

## What did not

- With local reads, a reboot with late clocks [refused all transactions across partitions](../bugs/local-reads-refuse-transactions-after-late-clocks.md). That is fixed.
- A freeze during a cut [reorders unrelated writes](../bugs/cut-has-later-of-unrelated-writes.md#what-remains), in the simulator. It is open.
- A cart's seats still [get different deadlines](../bugs/cart-seats-get-different-deadlines.md) if one node of the coordinating site is down. It is open.

## By reading

Only 56090cb6 changes execution, and it needs cluster version 2, as do the new calls of 342bca4c and 96317749. The others change no format.

| Changed test | Verdict |
| --- | --- |
| `TestWriteIsNotPassedOnAfterFreezeBeyondItsUnknownReply` | Stricter: it keeps the simulation's own check, and adds a restart |
| `TestSuspendedPieceBlocksNoOtherKeyAfterAReboot` and `...WithLateClocks` | Stricter: they add a transaction |
| `TestBackupCutHasAPrefixOfWritesIfALinkFailsBetweenAttempts`, `TestRepeatedBackupCutHasAPrefixOfUnrelatedWrites` | The same scenarios, now required |
| `TestRestoreToATimeLacksLaterWrite` and `...IfDelaysAreAsymmetric` | Stricter: they also require an earlier write, in more cases |
| `TestLongTokenMovedBehindBoundSurvivesRebootWithClocksAhead` | The same scenario, now required |
| `TestLongTokenInSharedRowSurvivesSlotMoveAfterRebootWithClocksAhead` | The same, through new functions |

## Not tested

- Real processes cannot have their clocks frozen, and none ran the triggers of b7eff015 or 56090cb6.
- A cut with relays makes up to 84 calls for each partition at once. A cluster of seven sites and 128 partitions did not become ready on the four shared cores.
