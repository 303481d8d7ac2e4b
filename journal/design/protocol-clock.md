# Probes and the protocol clock

## Problem

The synthesizer needs round trips within about a second of start, and must see a changed delay within about
two. Closes need clocks that agree to well under a millisecond, and expiry needs a clock that a minority of
wrong wall clocks cannot move. An idle node may use 3% of a core in total.

## Probes

There is no request and reply. Each periodic probe echoes the last one received and says how long it was
held, so one frame in each direction gives both ends a sample. Until a link has five samples, each probe is
answered at once.

CPU of an idle node with only the transport, the monitor and the router, for 35 processes on ring7 on a
shared 32-core virtual machine:

| Probes | Idle router heartbeats | Percent of a core | All delays known after |
| --- | --- | --- | --- |
| 100 ms, median of 19 | 100 ms | 5.72, 5.63 | 0.58 s |
| 250 ms, median of 9 | 200 ms in the site, 500 ms between sites | 2.11, 2.20, 2.30 | 0.83 s |

The second row also drops the reader's pause on quiet links. It is the choice.

Wrong guess: the first row measured 0.89% a node with all 35 nodes in one process, which looked fine. One
process shares its wake-ups among the nodes, and wake-ups are nearly the whole cost. That benchmark was
removed as misleading. By the same figures each further frame a second, sent and received, costs an idle
node about 0.03% of a core, so idle replicas can afford only a few status messages a second.

In the same runs every clock was synchronized within 0.2 s of start and within 16 us of the machine's
clock, and an injected round trip of 128 ms measured 128.1 to 128.3 ms.

## Estimates

- The round trip is a median. A node that resumes from a pause reads a backlog of probes that all echo the
  same time. Sampling each of them fills the window with outliers, and
  `TestOutliersPausesAndRestartsLeaveEstimatesUnchanged` fails; so each echoed time is sampled once.
- Jitter is twice the median difference between successive samples. A high percentile minus the median
  would report a step in the delay as jitter of the same size. This was reasoned, not measured.
- The clock offset is the median of the samples, not that of the fastest sample as in NTP. When a delay
  changes, a sample with one old and one new leg is off by half the change, and it becomes the fastest in
  the window just as the old samples leave. Also reasoned; a test checks that doubling a site's delays
  moves no clock.

## Starting the clock

The rest of this entry describes the first release. [An interval](expiry-interval.md) has replaced that design for expiry.

The median of the first majority heard is not enough: if the three nearest of seven sites are hours ahead,
they are three of the first four. With that rule `TestFaultRow14MinorityOfSteppedWallClocksChangesNothing`
fails. The first rule, once a majority is heard:

1. If any of them runs a protocol clock, take the median of those.
2. If a majority of all sites agree within 100 ms, or all sites are heard, take that median.
3. Otherwise wait 1.5 s for more sites, then take the largest agreeing group, and the earliest of equal ones.

### The counterexample

Rule 3 was known to fail when the wrong clocks outnumber the right ones, and that was accepted as a case
that cannot be told apart. It was a wrong guess: the disks can tell most of it, and the effects are wrong answers.

A randomized fault run set two of seven sites two hours behind, killed every node, and started four sites
that included those two. The clock went back two hours and stayed there. 19 holds of under 2 s did not expire.
Restored backups lost their tokens, and `RESOLVE` replied `aborted` for 11,910 committed writes.
`TestFault14RestartedMajorityIgnoresWrongWallClocks` reduces it: a key set for one hour had a `PTTL` of 2h59m58s.

These options were reasoned, not built:

| Option | Why not |
| --- | --- |
| Wait until a majority of all sites agree | Writes must resume with any majority |
| Discard the clocks before the last stored timestamp, and keep rule 3 | Three of four sites that are ahead still win, and every hold expires |
| Start early, and step forward once the wall clocks agree | The step expires the holds written meanwhile, and moves the token horizon out of `RESOLVE`'s margin |
| Start early, and store no lag | The next restart of every node is that step |
| Store each node's own wall clock offset | Repairing a clock during an outage then counts as a wrong clock, and sites that were down have old offsets |

The choice replaces rule 3 with the earliest time that a minority of wrong clocks allows, and stores a record of
the time and of a bound of the lag. A generation number orders records, since a repaired majority can move the
time back. [Safety](../../docs/safety.md#expiry-time) has the rules that replaced these. The price: one clock that is
behind by less than the outage now makes a bare majority start late, where rule 3 outvoted it. Those readings are
the same as three clocks ahead.

The first version resumed from the record at the moment when each node started its clock. Seed 14 of
`TestClockNeverAdvancesByMoreThanTheOutage` showed nodes 144 ms apart, and a gain of 168 ms at the next restart.
The reference is now the restart of the record's node, which every node computes alike; 1,000 seeds then passed.

### Leaving a late clock

A restore into a cluster with the true time, and a reset, both step the clock forward by the lag. With a lag of two hours,
`TestClockLagExpiresNothingEarlyInRestoreAndNoTokenInReset` got `aborted` for a committed write after each, and the restore
lost a hold of one hour. The sweep removed the token, and its horizon was two hours before the time that the client's age named.

| Option, reasoned only | Why not |
| --- | --- |
| Record the lag in the manifest, and shift on restore | Does nothing for a reset or an export, and a salvage mixes two backups |
| Raise the horizons on restore | The same, and a repeated `ONCE` still runs twice |
| Advance a horizon to the time of the sweep | A busy slot then always replies `forgotten` |

The choice dates each token by the clock plus the bound of its lag, which the replica's node puts in the payload (version 2).
No later step to the true time then shortens a retention. Keys cannot do the same, since their holds must end on time, so a
node added the bound to their deadlines when it streamed them out. A reset still shortens those.

### A bound without a lag

The wrong guess in that choice was that the bound is near the lag. When the wrong clocks are ahead, the clock starts at the true time and the
bound is still 2 h. Finding 17 of `independent-check.md` was the result. With the hold of `TestLagBoundDelaysNoRefundBeyondItsRemainingTime`,
set for 1 h, the `PTTL` after the restore was 2h59m58s, and an export showed the added 2 h. The source cannot tell this from a real lag,
but the target can, because a backup precedes its restore: the lag is at most the restore's start T minus the source's reading P.

Each row stream (version 2) and its entry in the manifest now hold P and the bound B, and the rows are unchanged. The restore adds
`min(B, max(T - P, 0))`. A slot is in one file, so its deadlines keep their order. T is the job's stored start time, so a resumed
restore cuts the same chunks. Tokens keep their dates, which only makes them last longer.

| Option, reasoned only | Why not |
| --- | --- |
| Add B at the source, and subtract on restore | The same deadlines, but each row is rewritten twice, and a saturated deadline does not come back |
| One P and B for the whole backup | Replicas have different bounds, a bound can fall during the backup, and `--fill-from` mixes two backups. A filled stream now ends with its source file |
| Let the delay be negative for a target whose clock is before P | It would also rewrite the absolute deadlines of a backup with no lag |
| Add the target's own bound to T | A target with a loose bound then has the same defect. Restored keys are now like its other keys: a reset shortens them |
| Refuse a backup while B is large | A bare majority is when a backup is needed most |
| Bound an export's delay by the wall clock of the command's machine | That can be one of the wrong clocks, and keys would expire early |

An export has no field for P, so it still adds B. It no longer revives a key whose deadline has passed.

A salvage may read a node whose clock does not run. P is then the snapshot's timestamp, or zero at the end of an epoch, which adds all of B.

The design needs T on the protocol clock, and that exposed an older defect: a node that had no majority yet reported its wall clock
as the cluster's time. With that clock 2 h ahead, an export omitted a key that had 1 h left, and an import took such a key as expired and deleted it.
No fault test could see this, because that one reading bypassed the injected skew; both effects appeared once it did not.
A new job now waits for a running clock, and an export judges by each stream's P (`TestTransfersIgnoreTheWallClockOfAStartingNode`).

### A running clock

A running clock follows the median wall clock by at most 500 ppm, and only while rule 2 holds and it is
within 1 ms of the median protocol clock. Further off, it approaches that median at 5%. It steps, forward
only, when a majority of the sites are more than 250 ms ahead.
