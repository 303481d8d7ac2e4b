# Review of four fixes for clock faults

A model that had written none of 2f14073f, 6c61fcd3, ca7a96e5 and e12ddc4d tested them on real processes, on four cores of a busy machine. It found no regression, lost write or wrong answer.

## Each fix against its trigger

Each case ran once with the fixes, and once at the commit before 2f14073f.

| Commit | Trigger | Before | After |
| --- | --- | --- | --- |
| 6c61fcd3 | Three boots with clocks 45 s ahead, right and two hours ahead, then a resize. Tokens lasted 48 s | 58 of 400 writes ran twice within 11 s | None in 43 s |
| ca7a96e5 | The original script | 4 of 12 carts had one seat for 7 s | None. None either if the origin restarted and two other nodes were killed |
| e12ddc4d | A partner 40 s ahead loses power during carts, and the other two partitions reboot | Their `MSET` got `-NOQUORUM` until it returned | No refusal |

The first trigger needs its second boot within a minute of the first. Otherwise the cluster continues from its stored time bound, and the tokens' bound is not ahead.

## The refusals of 2f14073f

Twelve clients at all nodes of three sites ran carts, scripts, tokens, `MGET` and `KEYS` across two partitions, partly on keys that kept expiring. They checked for partial carts, early or reverted expiry, and wrong times.

| Case | Result |
| --- | --- |
| Right clocks: 25 s idle, pauses of a node, a majority or a partition for 1.5 to 5 s, cuts, restarts, reboots, round trips of 540 ms, a resize | No refusal for the time, and no violation |
| One clock an hour behind, 2.5 s behind or an hour ahead: alone, with its reboot, with a site down, and with a reboot of all | The same, with and without `max_clock_error`. A resize with the late clock finished |
| Four of five sites return from a reboot, with two clocks of one partition an hour behind | `MGET`, `KEYS`, scripts under `pcall` or with an unlisted key, and tokens were refused on a cart that had just expired, and had no effect. The refused token ran once after the repair |
| | A resize waited for the 40 s until the repair, and then finished. No client's command failed meanwhile, although the coordinator was asked to resign 14 times |
| Two of three sites return, one clock is an hour behind, and `trust-disk` runs | The same refusals |

## Versions

`hasDistantLowerEnds` is set only for payloads of cluster version 2, and the search of other sites needs that version too. The other changes affect no format or execution.

With 4,000 tokens of 05be01f4, a resize during three kills kept every reply of a repeat and of `RESOLVE`. That held with a destination on 05be01f4, under version 1 with a rollback afterwards, and under version 2. `verify` passed each time.
The twelve clients got no error during a rolling upgrade and its finalization. Before the latter, `KEYS` [showed a part of an expiring cart](../bugs/keys-shows-half-of-expired-cart.md) three times, once on 05be01f4 alone.

## Changed tests

| Test | Verdict |
| --- | --- |
| `TestTombstoneOfLaterPartitionEndsNoHoldInOpenInterval` | As strict. It requires the exact refusal, then the earlier reply and the hold. Without the fix it fails with the reply `1` |
| `TestKeysListsHoldsInOpenIntervalWhileAnotherPartitionIsAhead` | As strict, likewise. Without the fix it fails with an empty list |
| `TestSlotsDoNotMoveFromOpenIntervalToLaterClusterTime`, `TestTokenMovedAfterSecondRebootWithClocksAheadLastsItsRetention` | Stricter, by reading: they add cases |
| `TestProvisionalDeadlinesOfACartAreSettledTogether`, its variant with a node down, and `TestSuspendedPieceUnderAMinuteAheadBlocksNoOtherTransactionWithLocalReads` | The same scenarios and limits, by reading. All are now required |

## Limits that were seen

- The refusal ends with the tombstone. About 6 s after a cart's deadline, `MGET` and `KEYS` showed only its seat in the partition with the late open interval. That seat expires late, as rule T1 allows.
- While a resize waits for the lower ends, only the coordinator's log has the reason. Its progress lines repeat the count of slots.
- With two right and two late clocks, `status` named the sites of the right ones as wrong.

## Not tested

A restore of provisional deadlines beside a silent node, a coordinator's crash during the pause of a slot with many shifted tokens, and more than two partitions under an open interval.
