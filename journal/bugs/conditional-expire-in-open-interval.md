# Wrong deadlines while the sites disagreed on the time

Found by three models, which tested the commands, unconfirmed leads, and a record of clients' requests.

## Symptom

At a bare majority with one wrong clock, a hold was confirmed 6 s after its deadline. `EXPIREAT LT` extended a key of 3 s to an hour, and `PEXPIRE -9223372036854775808 GT` shortened one of 18 s to 1 s.

## Cause

A provisional deadline was settled only under a closed interval. `LT` compared upper ends, and forgot the deadline that lost. `GT` subtracted durations, which overflowed.
[Holdovers](../design/clock-holdover.md) keep the interval closed in the three original cases, which therefore passed before this fix. After reboots it can still be open.

## Fix

- `LT` keeps the lower upper end as a cap on the settlement, and the provisional deadline with it. Of two provisional ones it keeps the earlier by their lower ends.
- `GT` ignores a deadline that is not in the future. Both reply as of the lower end, which also decides expiry.
- Under an open interval the sweep settles a deadline once its own monotonic clock has seen the duration elapse. That needs no wall clock. A new coordinator starts to count again.

Reading the settlement showed another defect. It extrapolated the origin's monotonic clock beyond its last probe, so a suspend of the origin counted as age, and the deadline was early by as much.
A start now has an age only if a probe followed it.

## What remains

A final deadline cannot be compared with the present, so it can pass late, and its `TTL` and those replies can be wrong. [No rule avoids that](../design/clock-holdover.md#what-remains-impossible) without refusing them.

## Tests

`TestConditionalDeadlineInAnOpenInterval`, `TestDurationEndsWhileTheIntervalStaysOpen`, `TestHoldIsRefundedWhileTheIntervalStaysOpen`, `TestSuspendOfAPeerDoesNotAgeItsLaterInstants`.
Three replies in `TestProvisionalDeadlineIsSettled` had asserted the wrong comparison. `TestDeadlineIsExactWhileTheIntervalIsOpen` is expected to fail.
