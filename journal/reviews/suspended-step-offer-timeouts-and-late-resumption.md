# Review of the step to a suspended timestamp, offer timeouts and a late resumption

A model that had not written 374d2981, a551a6a8, df0f77e9 and 71e1a5d5 tested them on real processes for about 15 minutes, on a busy machine. It found no lost write, wrong value or regression.

## What did not hold

All three are open, and have no test.

| Case | Result |
| --- | --- |
| One node of a partner is paused for 3 s | About 15 carts at that node's site get `-NOQUORUM` after 1.0 s, although every partition has a majority. Other sites get none. That showed in each of five pauses, equally without df0f77e9, and not without a pause. The cause was not traced |
| A suspended piece is 40 s ahead after a reboot, with `max_clock_error` | Every cart between the two healthy partitions got `-NOQUORUM` for the 13 s until the failed partner returned. By reading, that lasts at most a minute. It ran once |
| All clocks of one partition are two hours ahead | `backup --follow` covered no time, so it lacked 100 later writes of the healthy partition. It never printed `following`, warned only at the stop, and exited 0. That showed in 3 of 3 runs, one without any transaction, and not with right clocks or after their repair and `accept-time` |

## What held

| Commit | Test |
| --- | --- |
| 374d2981, a551a6a8 | One partition rebooted 40 s or two hours ahead, and failed with suspended pieces. The others restarted and rebooted, a site was isolated, and the clocks were repaired. That ran with three sites, and at two hours with seven |
| | No read was stale or misordered, no cart was partial, no token of a healthy partition ran twice, and none of its holds ended early. `verify` passed. Only 7 single writes got `-UNKNOWN`, so that order was hardly tested |
| | With two hours, carts between healthy partitions resumed within 6 s of their reboot |
| | With right clocks, only an isolated site doubted its clocks: in the same sequence with seven sites, and after an outage of 64 s and a reboot with three |
| | A backup of a cluster with stepped clocks was restored with its hold and token, and no node of the target doubted its clock |
| df0f77e9 | Of about 19,000 carts under kills, pauses, an isolation and loss, none that was refused took effect. That includes 89 with `-OVERLOADED` |
| | With a partner's majority killed or paused, all 585 refusals that were counted were `-NOQUORUM` |
| 71e1a5d5 | A restore that was killed once it had admitted clients, and was resumed, named the omitted collection and exited 1. An intact followed backup exited 0 with the right key count. A client's write in between stayed |

The four new tests of 374d2981, df0f77e9 and 71e1a5d5 fail without their fixes. None of the commits changes a message, a file or execution.

## Changed tests

| Test | Verdict |
| --- | --- |
| `TestDocumentedPermissionProceduresRunAsWritten` in ed6de013 | Stricter. It keeps every expected reply, with the documented prefix, and adds the refusal of a token without it |
| `TestEveryCommandIsAlikeInEveryForm` in f205f80c | As strict. It has the same templates, seeds, steps and coverage check. The new condition in `buildScriptCall` gives the same result for its keys |

## Not tried

- Mixed versions, slot moves, and a measurement of the protocol clocks for runaway steps. By reading, each step goes to a time that a clock has reached or a piece has.
- By reading, a late resumption checks the files after the restore has finished. If that check is interrupted, a further run is refused, and only `check-backup` names the collections.

Other models have since written an expected failure for each of the three, and traced them. The [known issues](../../docs/known-issues.md) name the tests.
