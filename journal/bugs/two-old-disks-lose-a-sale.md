# Two old disks and two late sites lose a sale

## Symptom

A model that tested the limits in the documents let four sites commit a sale and cut the power of all seven. Two of the four returned with older disks, and the other two
started late. Five sites resumed without the sale and sold the seat again. When the late sites arrived, all seven halted.

## Cause

Rule 15 accepted f+2 unverified members, which covers one rollback. A wait of 2.5 s for further sites stood in for the second. [The earlier design](../design/restarted-replicas.md#two-hidden-rollbacks)
knew that five rebooted sites cannot both resume and survive two old disks, and chose to resume. The README promised the opposite.

## Fix

A quorum needs f+1 members that are intact whichever r unverified ones were rolled back, with r = 2 from seven sites on. The wait is gone. docs/safety.md has the proof. Two further changes were needed.

**Robust exclusion takes f+1+r refuters of mixed kinds.** With the former f+2, an absent blocker, two witnesses that lack its acceptance and two members that have lost its block look like a commit that the two witnesses have lost.
The census would then have committed an excluded proposal. Waiting for the seventh site is the alternative, but then `auto` could need all seven. With the higher threshold any six resume, and
`TestAutoIsWithinTwoPercentOfEveryPreset` passes unchanged.

**A site that is known to be lost counts as one of the two faults.** Without that, six sites resume while a rollback among them stays hidden, and refuse once a peer detects it, because the new incarnation is no acceptor.
Two detected rollbacks would stop even all seven.

| Value of r with l lost sites | Verdict |
| --- | --- |
| Always 2 | Detection costs availability, as above |
| min(2, f − l) | It also survives one empty and two hidden disks, but six sites with one detected rollback refuse |
| 2 − l | Two empty disks and one hidden rollback could lose a write, which they could not before |
| **max(2 − l, 1)** | Chosen. It keeps every earlier guarantee on disk faults |

A replica cannot tell a planned replacement from a lost disk, so one that is being moved is one of the two faults.

## Cost

With two sites down and two others rebooted, or after a power loss everywhere with two sites down, writes wait for a sixth site or for `trust-disk`. The preset `witness` can need all seven.
A vote on the membership needs six of seven acceptors. Process restarts and reboots of one site at a time cost nothing new. Three and five sites keep r = 1. No format changed.

## Tests

`TestFault06TwoRollbacksAndTwoLateSitesLoseNoWrite` loses the write with r = 1. `TestTwoRollbacksCanHideFiveMixedRefuters` has the case of the mixed refuters.
The simulator's seeds from 62,500,000 roll back two disks at once: 3 of the first 300 lost a write or halted before the fix, and the first 1,000 pass with it. The original reproduction passes.

The tests in which five rebooted sites resumed now require that five refuse and name the cause, that six resume, and that five resume after `trust-disk`. The round `rollback-two` of the
independent check no longer keeps the informed sites reachable.
