# TTL was hours too low while the sites disagreed on the time

Known from the design of [the holdover](../design/clock-holdover.md#what-remains-impossible).

## Symptom

Five rebooted sites had three clocks 2 h ahead. A hold with an hour left had a `PTTL` of 0.

## Cause

`TTL` reported the time that certainly remains, however wide the interval was. `EXPIRETIME` reported the lowest value of a provisional deadline.

## Fix

Rule T14: a read gets `-NOQUORUM` if that result is uncertain by over 2 s. The process that set a provisional deadline still reports it, if its monotonic clock agrees with both ends of the interval.
The limit is not the 500 ms of an open interval, because supported round trips of 600 ms make an interval wider. No row depends on the refusal.

A model that tested the fix found that a transaction of a `CHECK` and a `TTL` still replied 0. It writes nothing, so it is now refused too.

## What is not refused

The two runs of that argument need different replies from the same state. So each of these can only be refused or be wrong in one run, and a refusal breaks the promise that a majority commits writes.

| Command | Why it still runs |
| --- | --- |
| A confirmation of a hold whose deadline is inside the interval | It is sold or expired, never both, so no count is wrong. With a width of hours, a refusal would lose every sale in progress |
| A read of such a hold | It agrees with those writes. One such seat would make a whole seat map fail |
| `EXPIRE GT` and `LT` | The deadline is settled later, so only the reply is uncertain. A refused extension would end the hold |
| `TTL` in a transaction that writes | An error would roll back a transaction with a `CHECK`, and make a library report any other as failed |

## Cost

Such reads fail until a majority of right clocks can talk, also where the upper end happened to be right.

## Tests

`TestReadOfAnUnknownTimeIsRefused` and `TestFault14RebootedMajorityRefusesAnUnknownRemainingTime`. The second replaces a test that asserted the wrong `PTTL`, as one line of `TestOpenIntervalExpiresNothingEarly` did.
`TestDeadlineIsExactWhileTheIntervalIsOpen` is expected to fail.
