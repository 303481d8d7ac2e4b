# A reboot with wrong clocks shortened `TOKEN ... EX` to the retention

A model that reviewed the fix of row L5 found it, with `reboot_with_clocks_ahead_shortens_token_ex`. Release 05be01f4 has it too.

With a `token_retention` of 5 s, a transaction with `TOKEN ... EX 3600` paid 30. All sites then booted two hours ahead, and 15 s later its repeat paid again.
That showed in three of three runs, and not in a run without the step.

The same review found that a token of a longer, earlier `token_retention` was dropped likewise, and so was a token in a restore into a cluster whose clocks were ahead.

## Cause

The [token clock](reboot-with-wrong-clocks-repeats-token.md) trusted the lower end one `token_retention` after the start, whatever a token's own retention was.
A raise for shorter tokens also took its deadline from the proposal's lower end, and so covered the long ones. A restore judged tokens by the lower end alone.

## Fix

- Each segment of the token table records its earliest creation time. While a segment's retention has not elapsed since the start or the jump, the clock is trusted only as far as that time allows.
- From cluster version 2 on, a raise carries the token clock, which limits its deadline.
- A restore adds the age of the backup to its tokens and horizons. No node can tell that age from clocks that are ahead. This is in the command-line tool, and needs no cluster version.

All tokens wait for the long ones, since one bound covers both. Two rules keep that delay from reaching a long token's age. The sweep raises the bound at least once in each `token_retention` while it has an older token.
A new partition continues from the horizons that came with its slots.

| Option, by reasoning | Gap |
| --- | --- |
| Hold the bound only while a long token is due | The bound then follows the wrong time, and the next process continues from it |
| A second deadline in the bound, for long tokens | It delays only those, but changes a replicated row, and must stay monotonic when `token_retention` changes |
| Rows of the expiry index for long tokens | Each costs a proposal, and tokens of an earlier retention are already stored |

## Cost

After a start, all tokens stay longer by the outage until the longest retention has elapsed. In a partition that was dropping no token, they stay up to one `token_retention` longer. Those delays add up over the starts within that time.
A restored token lasts as long after the restore's start as it would have after the backup's. An idle partition with a long token makes one proposal in each `token_retention`.

## Later fixes

That fix left four cases in which such a reboot dropped a long token early. Their tests are in `statemachine/token_retention_limits_test.go`.

| Case | Fix | Cost |
| --- | --- | --- |
| [A slot moves](slot-move-after-wrong-boot-repeats-long-token.md) between its partition and one without a long token | See there | |
| Its segment was written before the finalization, and has a shorter token from after the reboot. The estimate of the earliest creation time was that token's | The sweep reads such a segment before it trusts the time. The manifest keeps its earlier format, so that no estimate is stored as exact | One read in each sweeping process, of the segments that are left one `token_retention` after its start. That sweep waits for it |
| Earlier wrong clocks had raised the bound beyond its deadline, so it has a row in the expiry index. The token clock continued from that bound | A client's token in that index also waits for its own retention after the start or the last jump | Such a row, which a restricted user's abort has too, stays while the sweeping process restarts more often than its retention |
| They had raised the bound to between its creation and its deadline | From cluster version 2 on, it gets a row in the expiry index too | After clocks that were ahead are repaired, new tokens use that index for one retention longer |

For the last case I first counted the retention from the bound. That kept tokens up to twice as long, and failed `TestTokenLastsItsRetentionAfterClocksThatWereAheadAreRepaired`.
The index for any lead of the bound failed `TestNoRowOutlivesItsKey`, whose clock falls by milliseconds. A lead within the 1 s that a token clock follows anyway is now ignored.

## Two faults of most clocks

Most clocks were ahead and were repaired, so a partition's bound was in the future. A token moved into it, or a write joined the row of a restricted user's record there. The clocks were then ahead again at a reboot.
The token clock continued from the bound, and the token was short by the bound's lead.

From cluster version 2 on, a moved or restored token gets a row in the expiry index while the bound is over 1 s beyond the proposal's lower end. A shared row must stay compact, so its deadline is later by that lead.
With right clocks no bound is that far ahead, unless the interval is open. Each token that moves then costs a proposal of the sweep.

## A move after the second fault

A token with the ordinary `token_retention` was still short by the bound's lead, if it moved into that partition after the second fault. Its write, that reboot and the move were all within one retention.
The destination's clocks are ahead, so it cannot see the lead, and the source shifted only long tokens.

The source now also shifts each token that was created before its token clock started, or last jumped. The lower end measures the age of every later one. The released row format has that shift, so it needs no cluster version.
The tests are `TestTokenMovedAfterSecondRebootWithClocksAheadLastsItsRetention` and `TestSlotMoveShiftsNoOrdinaryTokenCreatedAfterTheStart`.

| Option, by reasoning | Gap |
| --- | --- |
| Shift every token while the token clock is behind the lower end | That holds for one retention after most starts, and would include the new tokens |
| Shift by the difference of both partitions' bounds | The destination's token clock runs on while its bound stays |

## Limits

With right clocks, a move within one retention of its coordinator's start keeps the earlier tokens longer, by their age at most. If that move is resumed, it copies their buckets again while its slots are paused, since the digests differ.

## Tests

`statemachine/token_retention_test.go` and `token_retention_limits_test.go`, and in `nodesim` `TestRestoreWithClocksAheadRepeatsNoToken` and `TestRebootWithClocksAheadKeepsTokenOfLongerRetention`.
