# The structure of the replica

## Problem

`Replica` had 85 fields at 358d835, and 118 fields and 310 methods before 5ca8e49. Its field groups were embedded, so every method could write every field.
Its invariants were comments. Four packages had 89 duration constants, of which 77 were independent values.

## Options for the split

| Option | Outcome |
| --- | --- |
| More embedded groups | Not built. A selector would still not show whose state it changes |
| A package for each component | Not built. The compiler would enforce ownership, but proposals, streams and requests point to each other, and nearly all their fields would be exported |
| One check of all invariants after each step | Not built. It costs time at each step, and its stack trace does not show the faulty write |
| Named components without a reference to `Replica`, which assert where they change (5ca8e49) | Chosen: 33 fields, 251 methods, 14 new assertions |

Ownership is partly a convention. `Replica` reads the components' fields, and still writes some, such as `cadence.isUrgent` and `epochs.issuing`.
Failure detection, relays and membership read peers, epochs and connectivity together, and remain its methods.

The simulator's digests were equal before and after, on 400 seeds of three ranges. `BenchmarkBookingShare` has the same allocations.
In eight alternating runs on a loaded machine, 1,000 rounds took 2.05 to 2.96 CPU seconds before and 2.39 to 3.35 after, with medians of 2.73 and 2.71.
No assertion failed in 3,500 further seeds. One failed in a unit test, whose setup had put the stable position above the frontier.

## Which modes are redundant

My guess was that chunked transfer, send budgets and the request deadline had replaced several modes for slow links. I disabled each in turn, and the guess was wrong.

| Disabled | Result |
| --- | --- |
| The allowance of 3 s before a close or a seal | `TestBurstOnSlowLinksIsSentOnlyOnce` fails |
| The refusal of a sealed backlog | `TestSlowLinksRefuseAnOldAbortedAttempt` fails |
| A partial message postpones the silence timeout | `TestSiteIsNotSilentDuringItsLargeMessage` fails: only payloads are chunked, and key hashes are not |
| A flush every 12.5 ms | The core's tests of slow links and `TestSaturatedLinksGiveOnlyOverloaded` pass. But that surge commits 6,276 to 6,634 writes instead of 9,031 to 9,704, in three seeds each |
| The router's pause after saturation; its startup grace | The router's tests pass. I measured neither under load, so after the previous row both stay |

Only duplicates were deleted. Relays, pacing and admission now share `MaxLinkDelay`, and the router's startup times derive from `noRouteTimeout`, which raised the grace from 700 to 800 ms.
That leaves 83 constants, of which 65 are independent. Deriving the rest from unrelated values of equal size would only hide them.
