# A token horizon keeps its date when the time jumps

**Found by** a model that reviewed the [dates of a salvage](salvage-at-wrong-clock-makes-resolve-forget.md). Both cases are fixed from cluster version 2 on, and 05be01f4 has both.

`RESOLVE` compares a slot's horizon with the present lower end minus the client's age. That is exact only while the time has followed the real time since the horizon's date.

## A restore across a step back

**Symptom.** All clocks were repaired by 2 h back. A backup from before that, or a salvage of a survivor that had missed it, was restored.
`RESOLVE` of a new token replied `forgotten` in 20 of 20 cases, also after 40 s. From the code, that lasts for the step minus the source's retention and the backup's age.

**Cause.** The horizons are in the future of the new cluster, and `computeTokenShift` is never negative.

**Failed attempt.** The restore lowered each horizon to its own start, and the replies were `aborted` after 33 s. But a restore cannot tell a source that was ahead from a destination that is behind.
A destination that was 2 h behind, had a longer retention, and then rebooted with right clocks replied `aborted` for a committed write. Without the change it replied `forgotten`.

**Fix.** On top of the [third attempt](#third-attempt-the-retention-in-the-horizon) below, the change is safe in that case: the test passes, and the destination that was behind replies `forgotten`.
It lowers only horizons that have a last expiry.

**Test.** `nodesim.TestResolveSettlesNewTokenAfterRestoreAcrossAStepBack`.

## A reboot with clocks ahead and a longer retention

**Symptom.** A token expired under a `token_retention` of 2 s. All sites then rebooted 2 h ahead, with a retention of 1 h. `RESOLVE` with the write's true age of 9 s replied `aborted`, although the write had committed.
With right clocks it replied `forgotten`. The age must lie between the two retentions.

**Cause.** `executor.mayBeForgotten` subtracts the age from the lower end, which has jumped, so the horizon looks 2 h older than the write. Only the sweep uses the token clock (S11).

A restore between the expiry and the reboot does not prevent it: the simulator then replied `aborted` at an age of 106 s.

**Every fix changes a reply under right clocks.** Take two runs with the same history. A write with the token X commits, its record is discarded under the short retention, and all sites stop.

- In run A they boot at once, with clocks 2 h ahead. The client resolves X with its true age, which is between the retentions.
- In run B they boot 2 h later, with right clocks. The client has used X again near the end of the outage, for a write that reached no node. It resolves X with the same age.

The disks, clock readings and requests are equal, so the replies are. Run B got `aborted`, and run A must get `forgotten`.
So a safe rule exists, but it also replies `forgotten` to some writes that were sent before a restart with right clocks.

**Failed attempts.** Both were built for cluster version 2. The proposer added its `GetTokenJumpTime` J to a `RESOLVE`, as the instruction's upper bound.
If the age reached back before J, the executor lowered the write's date by J minus the later of the horizon and the bound's deadline, which is the largest possible jump.
The first attempt did that for every horizon. The second did it only for the bound and the token's expired record, and not for the slot's horizon row.

| Simulated case, one seed each | Expected | Before | Every horizon | Bound only |
| --- | --- | --- | --- | --- |
| Retention raised from 5 s to 1 h, all sites reboot 2 h ahead, committed write | `forgotten` | **`aborted`** | `forgotten` | `forgotten` |
| The same, with a restore before the reboot | `forgotten` | **`aborted`** | `forgotten` | **`aborted`** |
| Right clocks, retention raised, all sites reboot 3 min later, unsent token of age 60 s | `aborted` | `aborted` | **`forgotten`** | **`forgotten`** |
| Right clocks, constant retention of 2 min, one node reboots, unsent token of age 20 s | `aborted` | `aborted` | `aborted` | `aborted` |
| The same, one minute after a restore | `aborted` | `aborted` | **`forgotten`** | `aborted` |

With real processes, both attempts replied `forgotten` in the case of the symptom. Neither was kept, or run against the other tests.

- The first fails the usual purpose of `RESOLVE`, a write in flight at a crash, in a cluster with right clocks and a constant retention. A horizon row does not record how long its tokens lasted,
  so nothing shows that they outlasted the age. From the code, a slot move has the same effect, until the destination's bound has passed the horizon by the age and the margin.
- The second leaves the wrong reply for horizon rows, which a restore, a slot move and the expiry index write. It also changes the third case.

**Test.** `nodesim.TestResolveAbortsNoDroppedTokenAfterRebootWithClocksAheadAndLongerRetention`, and the two tests after it.

### Third attempt: the retention in the horizon

This is the fix. `RESOLVE` now replies `forgotten` under right clocks after a raise of the retention, as the two runs above require of any fix.

**Rule.** A token lasts its retention in real time (S11). So every expired token is at least as old as the retention of the youngest one, whatever the cluster time has done since.

- The bound and each horizon row store a *last expiry*: the creation time and the retention of that youngest token. Both get a row format of cluster version 2. Two last expiries merge to the later one.
- The sweep proposes it with the bound, or takes it from a client's token in the expiry index. Slot moves, backups, replays of saved changes and restores carry it in the horizon rows.
- The partition's loop records the lower end at its start and after each forward jump, and adds that to a `RESOLVE`. `GetTokenJumpTime` does not suffice, since it is updated only while its site sweeps.
- `RESOLVE` also replies `forgotten` if the age reaches back to within 30 s of that time, and is at least the last expiry's retention. Under a constant retention, such an age gets `forgotten` anyway.

The row stores the retention, not the token time of the expiry. From the code, the bound's deadline includes a jump once the token clock has followed it, so the deadline minus the horizon can overstate the age.

| Simulated case | Expected | Before | Third attempt |
| --- | --- | --- | --- |
| Retention raised from 5 s to 1 h, all sites reboot 2 h ahead, committed write | `forgotten` | **`aborted`** | `forgotten` |
| The same after a restart, a slot move, a restore, or a restore with clocks 2 h behind | `forgotten` | **`aborted`** | `forgotten` |
| Right clocks, constant retention of 2 min, one node or all reboot, unsent token from a minute before, also after a restore | `aborted` | `aborted` | `aborted` |
| Right clocks, retention raised, all sites reboot 3 min later, unsent token of age 1 or 4 s | `aborted` | `aborted` | `aborted` |
| The same at an age of 5, 20, 60 or 150 s | `aborted` | `aborted` | **`forgotten`** |
| Those ages, if one node reboots 3 min after the raise, and proposes the `RESOLVE` | `aborted` | `aborted` | **`forgotten`** |
| The same, proposed by another node | `aborted` | `aborted` | `aborted` |

The attempt ran the first three cases with five seeds. Every other result is from one seed.

With seven real processes, a raise from 2 s to 1 h and a reboot 2 h ahead, a committed write of age 56 s got `forgotten` instead of `aborted`.
With right clocks and an outage of 48 s, an unsent token of age 15 s got `forgotten` instead of `aborted`. Each ran once.

**Cost.** A reply changes only if its age is between the two retentions, and its write was sent before the proposer's start or within 30 s after it. The shorter retention would have given `forgotten` too.
That lasts until a token with the longer retention has expired in the partition. The case with one node exceeds what the two runs require: a node does not know that its peers' time has continued.
A backup with such horizons also needs cluster version 2, and tokens that expired before the finalization keep the wrong reply.

The tests of the executor, the row formats and the state machine passed, as did the rolling upgrades with their rollbacks, and the fixtures of every release.
