# Suspected wrong answers that were none

Models that tested the product left these four unexplained. Each was run again on real processes. None needed a change.

## 1,801 violations on lists

[The check at 6342183](independent-check-booking.md#findings) takes the longest linearizable read of a list as its final value. A halted partition answers no final read, so every later write looks lost.

That commit, with `slots` and seed 11, halted again and reported 4,008 violations. A second run ended soon after the halt, and classified each of its 657 on lists.
None had a successful linearizable read of its key after the accused reply, and each accused `STALEGET` extended the supposed final value. The halt was fixed in 528c20d, and the same command passes at b0dd454, with 455,957 operations.

## Three `STALEGET` mismatches

[That model](review-of-storage-changes.md#runs) compared a `STALEGET` with its connection's last write, which the command does not promise. Its record was not kept, so the three cannot be traced.

A similar run had 42 clients, `leaderless`, an 8 MiB cache, values of up to 280 kB, a kill, a pause, two wipes with snapshots, and a kill of all sites.
Of 18,380 replies, 3,152 lacked the last write; all but one of those read two keys. Each was an intact earlier transaction, and at most 0.72 s old, against a bound of 5.5 s.

## `DBSIZE` of 0

The checker that reported it, with 18 nodes at each of three sites, converted error replies to 0. The router sums one count for each partition, waits for the owner of every slot, and fails the whole command if one part fails.

All 54 nodes were then asked continuously on four saturated cores, during a kill, a wipe and a cut of one site, and a restart of all. All 18,851 counts were the right 2,000.
The first 12 s, without a fault, had 29 `-NOQUORUM` and 31 `-OVERLOADED` among 2,122 replies, which fits the known issue of [starved processors](../bugs/unknown-writes-under-cpu-overload.md). The last 12 s had none.

## `-OVERLOADED` without a majority

It repeats if the majority fails during an overload. The router's [throttle](../design/credit-throttle.md) stays while its credits are unanswered, since it cannot tell a missing majority from a replica that is too slow to refuse.
It ends once those commands have timed out. In the three runs that showed it, with 10 to 700 connections, every reply was `-NOQUORUM` from at most 5 s after the failure.
Both replies mean that the attempt has no effect, and the overload was real.
