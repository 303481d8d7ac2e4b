# Barriers for a restore to a time

## Problem

`restore --until` dated each change by its position, converted through the clocks of the nodes. Four known issues had that cause, or shared the weak point of a cut:

| Issue | Cause |
| --- | --- |
| [An answered write was absent, with its successor](../bugs/write-is-dated-before-its-request.md#what-remains) | Under early votes a later write can have a lower position. No prefix of the positions is then right |
| [A followed node with a wrong clock](../bugs/follower-corrects-clock-skew-twice.md) | Its error was corrected twice |
| [A change of scheme](../bugs/earlier-epoch-is-dated-by-latest-scheme.md), [a wrong clock with an asymmetric link](../bugs/clock-skew-enters-protocol-lag.md) | Probes cannot tell a clock error from an asymmetric delay |
| [A cut during two freezes](../bugs/cut-has-later-of-unrelated-writes.md#what-remains) | A second cut was kept even if replies had been released early |

Those entries prove that no dating can order unrelated writes unless some reply waits.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Against |
| --- | --- |
| A transaction on a global key of all partitions, each second | Every later write waits for all earlier ones, including those of the farthest site. One partition without a majority stops all others. It needs a new payload |
| A cut each second | Its replies wait for a checkpoint and for a call from one node, so over a one-way delay. It pins snapshots |
| Positions without any wait, dated when the follower sees them | No later write is included, but a restore can still have a client's second write without its first |
| Date a write by its arrival at a majority | Every replica would have to record and send a time for each write |
| Withhold replies until the node has seen every partition's *frontier* pass, and verify that afterwards | The granularity of a restore, and calls that grow with nodes times partitions |

## Decisions

- **The barrier is logged in the backup, not in the partitions.** A logged proposal would only make sure that each replica learns of it. A report from each node that can serve gives the same, with no change to execution.
- **The frontier, not the checkpoint.** A replica executes a write above a timestamp only after its own frontier has passed it, unless early votes clear it. So with equal clocks only the call within the site is added.
- **Evidence, not timeouts.** Each node reports the frontiers that it saw, and the highest position that its replies could reveal until then. `cut.CheckBarrier` compares them. A late request, an expired hold and a new epoch need no case of their own.
- **A bounded share of the time.** A hold ends after 100 ms. Each late barrier doubles that, up to 1 s, and the time between barriers is five times the bound. A partition without a majority fails the first call, so nothing is withheld.
- **One clock.** A barrier has the time at which the follower's machine knew it to be passed, kept within the interval of the median partition. That is an upper bound, so a mistake is never included.
- **A barrier that splits a transaction is skipped.** Lowering its positions would give a state that no instant had. That takes clocks of partners that are over 400 ms apart.
- **A cut uses a barrier only after an early release.** The first attempt is shared with cluster version 2, and needs no report of a slow node. When that version is dropped, `pinBarrierCut` can replace `pinConsistentCut`, and the dating of changes can go.
- **A resize no longer ends the backup.** The stream has only the markers of a slot migration, and a restore applies each slot's changes by version. The copy's rows would not do, since it can start before the snapshot.
  A new partition records its first 10 s without a lease, because its nodes may not have had one yet.

## Cost

A restore lacks the writes since the last barrier: in the simulator under 1 s without faults, and under 3 s with a link of 400 ms. A time within an outage of one partition gives the state before that outage.
With five sites and two partitions, the highest latency of a simulated client rose by under 15 ms. Each node makes two calls for each partition and barrier, which was not measured beyond ten nodes.

## Changed tests

| Test | Change |
| --- | --- |
| The three of `restore_dating_test.go`, and `TestBackupCutHasAPrefixOfUnrelatedWritesDuringTwoFreezes` | They pass with their checks unchanged |
| `TestRestoreToATimeHasEarlierWriteAtHigherPosition` | It required a write that was answered 50 ms before the time. It now requires a prefix of a client's writes, none sent after the time, and all that are 3 s older |
| The other tests of `restore_time_test.go` | They run unchanged at cluster version 2. `restore_barrier_test.go` has the outcomes of version 3 |
| `TestBackupsUnderMixedLoadKeepTheirPromises` | The restore must now be a prefix. It must be complete up to 1 s before its barrier, instead of 50 ms before the requested time |
| The two of `backup/follow_test.go` | They restore to a barrier after their writes, instead of 300 ms after them. The one that expected a resize to end the backup now expects it to continue |

## What remains

- The fifth issue of this group, [a salvage's time after a step back](../bugs/salvage-prints-wrong-time.md#after-an-accepted-step-back), stays. A barrier would not help: the survivor's disk and clocks equal those of a run without the step.
- A follower of a cluster at version 2 still dates changes, with the errors above.
- For hundreds of partitions, one node of each site should collect the frontiers for the others.
