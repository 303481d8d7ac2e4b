# Independent test of clock steps, refunds and tokens

## Method

I read the clock package and the executor, and then searched the clock simulation with 2,000 random sequences of steps, kills, power losses, cuts and acceptances, at any number of sites.
The existing random test reboots only one node at a time. My check was that no lower end passes an earlier upper end by more than the elapsed time, which is what ends a hold early.
That search is not in the project, since it also reports the limits below. Each find became a test on whole nodes, in `nodesim/clock_continuity_test.go`.

## Finds

Release 482090b follows every step, so none of these is a regression. Each test failed before its fix.

| Trigger | Result | Cause and fix |
| --- | --- | --- |
| Six sites boot with clocks that were reset to different times, and NTP then repairs them | `RESOLVE` called a committed write aborted | Nodes continued from their stored bounds only if the clocks agreed. Otherwise they dated rows by the reset clocks. Now the upper end suffices |
| A step back is accepted while one site is down. The clocks return, and one other site reboots | The same | The late site dropped its holdover on receiving the acceptance, so one reboot made a wrong majority. A member now keeps it, unless `accept-time` found different cluster times |
| One site misses a step, and returns to a bare majority. The third is then replaced | The same | Only an agreement gave a node its first holdover. A node with a pending step now passes on its own |
| Most sites continue from their bounds. A site with a right clock returns | Holds vanished, early by the outage | Three causes: that site refuted the continued clocks by T8; it kept its previous lower end; and its later protocol clock made the others assume a freeze, and advance to its time |
| Most sites reboot with reset clocks while one runs | Holds were late by the outage, although one site had the time | A node whose bound refutes its own clock now takes a peer's holdover |
| Only a new partition has a pending step | `accept-time` accepted it, and printed "no step is pending" | It reports the step that it ends |

I first also exempted compensated clocks from T8. That mutation survived, because the probe that supplies the sample also supplies the holdover, so I removed it.
Having the coordinator tell each node to drop its holdover was rejected on paper: the first nodes would agree with the old majority again before the others were called.

## What held

Seven real processes of 482090b stored holds, refunds and tokens, were killed, and restarted as this release. Then came a step back, its acceptance, growth to two partitions whose clocks differed by two hours,
a power loss of every site, a step ahead, and its acceptance during a merge. Counters were deleted, overwritten, expiring, missing, 9 KB long, or in a cycle, each with an unbound and a bound refund.
Two backups and two exports, from the pending steps and the merge, went into new clusters. All five clusters ended with the documented counts, and `verify` passed in each. No repeated `ONCE` or `TOKEN` ran again in the source or after a restore.

A step interrupted a restore and an import of 30,000 holds. Both resumed after `accept-time`, with exact counts. The holds that the restore had written before the step were late by it.
A token with a retention of 60 s lasted 61.7 s across two accepted steps. I ran no backup or export that spans a step.

## Limits

[The slew](../design/clock-slews.md) and [the 16 sequences](../bugs/cluster-time-jumps-after-reboots.md) were fixed later.

- "No node can tell a slew" was false. Linux has `CLOCK_MONOTONIC_RAW`, which no daemon adjusts. And chrony by default steps only at its start, and later slews by up to a twelfth, so this is the usual form of a faulty server.
  A fix needs a holdover that follows agreements only within a rate budget, and a raw reading in place of Go's monotonic one on the hot path. It is not built. The manual now has the daemon's settings, and there is an expected-failure test.
- "Within about 2 s" omitted that a step is stored only while f+1 stepped sites talk. Corrected.
- A continuation is a guess at the time, and nodes have different bounds. In 16 of the 2,000 sequences the time still advanced, apart from about 130 with four rebooted clocks that are ahead. In ten it moved by under a minute while the sites converged.
  The other six moved by two hours, after reboots and steps in both directions at most sites. The manual said "late", and now also says "early".
- The argument for a step ahead across a reboot of f+1 machines holds if no running node has a pending step.

## Changed tests

| Tests | Verdict |
| --- | --- |
| Three that required the interval to follow a repaired majority | The new rule contradicts them. Their successors require the same after an acceptance |
| Two executor tests of `RESOLVE`, now on whole nodes | Stricter |
| Three with `power-off` in place of `kill`, and `TestFault14ProtocolClockAheadBlocksNoOtherSite` | As strict. The last now asserts its fault |
| Three that wait for a counter's value; the clock tests with 900 ms; the tombstone tests with unbound refunds; the checker of failed holds | As strict or stricter |
| Expected failures that became bounds: token retention, provisional deadlines in exports and restores, lateness in an open interval | They assert the documented limit, and can fail |
| Four deleted tests of the sweep's order, and five that had silently begun to use bound refunds | Weaker: the order cannot change the result of a bound refund. All nine now use unbound ones |

The last row hid a regression. A counter ends 100 ms after a hold with an unbound refund and a provisional deadline. Release 482090b left it absent; this release recreated it with 4 seats.
An upgrade with right clocks does not avoid that, since an imported or a long-lived key can get a provisional deadline later. I restored that release's searches in `command/unbound_order.go`, for unbound refunds only, with their seven mutations.
They remain guesses: the cases that 482090b got wrong stay wrong for unbound refunds.
