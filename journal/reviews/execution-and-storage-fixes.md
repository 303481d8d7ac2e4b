# Review of the fixes in execution and storage

A model that had not written them read the fixes of rows C1, C3, C7, L10, L11, L13 (unbound refunds), W3, W5, W8, W12 and O9, and tested them for about 15 minutes on real processes at three sites.

## Finds

| Find | In 05be01f4 | State |
| --- | --- | --- |
| [A repeat replaced the record of its committed transaction](../bugs/repeat-aborts-committed-token.md), so `RESOLVE` replied `aborted` | Only the repeat's wrong error | Fixed under cluster version 2 |
| [Scripts of a long burst share results of `TIME`](../bugs/burst-of-scripts-shares-time.md) | Worse | Open |
| A transaction of 1,000 `EVALSHA`s of a script of 20 KB is refused, also before the finalization | It commits | Intended: sources count toward 16 MiB. It needs an upgrade step |

That limit also refuses a BullMQ flow with 800 children. One with 500 now works, which 05be01f4 refused at its step limit.

## What held

Each ran once.

| Test | Result |
| --- | --- |
| 27 original scripts of these rows | All pass |
| Ten clients with 31 random commands and scripts that the fixes changed, holds and tokens, on two partitions for 159 s. The cluster went from 05be01f4 through mixed binaries, a kill, a rollback, a wiped old node, the finalization and a kill of all nodes | About 20,000 requests. All 11 checks had equal digests, and 440 repeats of tokens got their first replies. Both stocks returned to 1,000 |
| 95,000 tokens of 3.5 KB with varied retention. One node had 213 merged runs when it returned to 05be01f4. Another old node was then wiped, and the first upgraded again | 45,000 sampled repeats got their first replies, the counter was exact, and the digests were equal |
| 20,000 unbound holds of release 482090b, which expired during an upgrade, the finalization and a kill | All that remained were bound 8 s after the finalization. The refunds summed to 20,000 |
| An import of 20,002 unbound refunds, with a backup at once and a restore into three partitions | Both clusters bound all of them, and refunded exactly. A killed import of 100,020 keys resumed |
| 20 loops of calls on a value of 900 KB or a long fraction, up to the limits | The slowest reply took 0.58 s |

## Not reached

- The removal of stale index rows on real processes. In the one attempt a replica of 05be01f4 had halted before the upgrade.
- Freed filters and the smaller exchange caches beyond their scripts and the code, and `subscriber_patterns_stall_publishers`, `blocked_readers_exceed_memory`, `empty_elements_evade_reply_limit` and `restore_keeps_tokens_of_absent_writes`.
- By reading: `refuseProgram` records a token even if the participants' time bounds conflict. An unbound refund whose counter appears after the pass stays unbound until the next one.

## Changed tests

| Test | Verdict |
| --- | --- |
| `TestPendingAdoptionsShareOneSwitch` | 2d5f19d9 deleted it, and 786fe564 restored it |
| `TestRefusedCommandLeavesNoRecord` | Its two cases of limits asserted the bug. Pinning cluster version 1 also lost the case of a bad argument under version 2, which is restored |
| `TestDuplicateOfWriteOverLimitCannotCommitOnceSettled` | As strict: the duplicate gets its first reply, and still has no effect |
| `TestScriptThatCatchesALimitErrorRunsOnce` | As strict for the payloads that can catch a limit. `TestScriptThatALimitUndidNeverRunsUnderItsToken` covers the later ones |
| `TestEvalLimitsKeysOutsideKEYS` | As strict: it has both limits |
| `TestReplacingKeysOfFullLuaTableIsWithinStepLimit` | Still expected to fail, now at the limit on allocations |
| `TestIndistinguishableRunsNeedDifferentCountersIfRefundsAreUnbound` | It asserted the bug. Its successor requires one result in both runs. It no longer compares their payloads or has a run with right clocks |
| `TestSweepRemovesOnlyStaleIndexRowsAndOnlyAfterTheFinalization`, the token table's workload, and the test machines | Only a renamed constant, a new field and a new method |
| The probe of costs | Its transaction of 24 distinct long scripts may now be refused, which is the fix. One script that is repeated 24 times must be accepted |
