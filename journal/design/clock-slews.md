# A cluster time that follows no fast slew

## Problem

If most time daemons slewed their clocks ahead, holds and tokens ended early by that share. On Linux a slew changes the wall, monotonic and boot clocks alike, so [the rules for steps](clock-steps.md) saw nothing.

These facts are from Debian's pages for chrony 4.3 and Linux man-pages 6.03:

| Page | Fact |
| --- | --- |
| `clock_gettime(2)` | No NTP adjustment affects `CLOCK_MONOTONIC_RAW`. Like `CLOCK_MONOTONIC`, it omits suspends, so their difference is the total slew |
| `chrony.conf(5)` | `maxslewrate` defaults to a twelfth, and Linux allows a tenth. A slewed leap second takes 12 s. The recommended smear peaks at 32 ppm |
| Debian's `chrony.conf` | `makestep 1 3`: only the first three updates can step |

So the manual's 8% was right. Its settings for chrony are no longer needed, and are gone.

## Choice

Each node reads clocks that follow the system's at no more than 625 ppm against the raw clock. The rest waits in a backlog. Beyond 1.25 s the backlog becomes a compensation, as if the clock had stepped,
so the alert, the refusals and `accept-time` apply unchanged. An offset of a second takes 27 minutes to follow with an exact oscillator, and 2.2 hours with one that is off by 500 ppm.

| Option, not built | Why not |
| --- | --- |
| The raw clock as the monotonic one | A twelfth of a probe interval is 21 ms, which looks like a step. A small offset would then discard the samples again and again. Go also has no fast call for that clock |
| Follow the first second at once | Each ordinary correction could end a hold that much early, and the monotonic clock would break the model's 0.1% |
| A holdover that follows agreements within a budget | The holdover itself advances by a slewed clock |

The stored holdover and the sweep's search for elapsed durations also read slewed clocks. Each has a variant in `TestSlewOfAllClocksEndsNoHoldEarly`.
The holdover's file has a new name, because its times changed their basis.

A node samples the slew at most every 10 ms. One `Now` and one `ReadInterval` took 163, 162 and 147 ns before, and 170, 170 and 142 ns after, in alternating runs without allocations.
The tests simulate the slew; none adjusts a real kernel's clock.

## Limits

A slew within the limit is followed: a slow oscillator under a right daemon gives the same readings. For the same reason an oscillator that is off by more looks like a slew.
The limiter is off on macOS, which runs only test clusters.
