# A cluster time that follows no step of the wall clocks

## Problem

After most wall clocks stepped ahead, the interval followed them. Holds vanished, `RESOLVE` called a committed write aborted, and a resent `ONCE DECRBY`
ran twice. One bad NTP source suffices, since the sites usually share it. [The earlier argument](../bugs/holds-end-early-after-clock-faults.md#most-wall-clocks-step-ahead)
showed that no node can tell this from the repair of clocks that were behind. That is true, but only absolute deadlines need to know which it was.
In both runs the boot clocks show that no time has passed, and that is all that a hold or a token needs.

## Choice

Rows keep a continuous *cluster time*. Each node subtracts the steps of its own wall clock before anything else reads it, so the interval, its proof and its
mutations are unchanged. The Unix time is the cluster time plus one offset, which each proposal carries. While most wall clocks contradict that offset, commands
with a Unix time are refused. `accept-time` changes the offset and touches no row. [Safety](../../docs/safety.md#steps-of-the-wall-clocks) has the rules.

| Option, not built | Why not |
| --- | --- |
| Keep the holdover, and ignore the wall clocks during a step | It widens by 2 ms a second, so the interval is open after 4 minutes, and `TTL` is refused after 17. A stepped clock still has the right rate. With compensation the interval is within 150 ms of the true time after 4 minutes |
| Detect the step of a majority, and then agree on its size | Sites step at different times and by different amounts, and the interval would follow them until the agreement. A node measures its own step exactly and at once |
| Rewrite relative deadlines and tokens at `accept-time` | A record does not say whether its deadline was relative, in any released version. The rewrite of every token file would have to be atomic with expiry, slot moves and backups |
| The offset in each partition's log | A slot move would convert rows, and a node with two partitions would have two cluster times |
| The offset in the membership | The interval needs it before the first sample, and probes already reach the right majority. The exchange of memberships only carries it to new nodes |
| Store every compensation | A clock in a minority that is repaired during a long outage would become wrong, which breaks the promise for f wrong clocks. As a mutation, the interval stays open |
| Accept a step after a timeout | A timeout is no evidence that the clocks are right |

The price of not rewriting is that a deadline from `EXPIREAT` also keeps its remaining time, so its date moves by an accepted step. Such a deadline
was set while most clocks were wrong.

The limit of 1 s lets a leap second pass, which would otherwise refuse absolute deadlines until an operator acts.

A backup during a pending step uses the later of the two possible Unix times. If the clocks were wrong, its holds are restored late, and never early.

## Cost

A cluster without an accepted step has the same payloads as before. Each instruction tests one more flag. After an acceptance, time bounds have up to 7 more bytes.
Not measured under load.

## Wrong guesses

**That shifting a token means adding to its two dates.** Its digest is salted with the creation time, so each restored token answered "already used for a different command".
The record now keeps the shift.

**That all nodes share one time.** Only nodes with a partition in common exchange probes. New nodes that form a partition during a step would take the stepped clocks for the
cluster time, and expire every hold that moves to them. Hence rule S5, and an acceptance that replaces a contradicting holdover.

**That a wall clock inside the holdover has returned.** A suspend widens the holdover by its length, so one that is longer than the step would end the compensation.

**That every step should be compensated.** The repair of a frozen node's clock looks like one, and a bare majority would then keep an open interval. A node that finds its protocol clock behind
now widens its holdover to the peer's.

**That clocks which are behind after a reboot need no rule.** The cluster would start in 1970, and compensate the repair, so that earlier holds never end. It now continues from the stored bound.

**That the old tests kept their strength.** Four mutations of rule T2 survived, because compensation now hid the large skews that exposed them. Those tests also use 900 ms now.
A check that a sampled peer has the same acceptance survived its mutation because it was redundant, and is removed.

## What no node can detect

Let a majority of the machines be off at once, and start with clocks that show two hours more. Either two hours have passed, or the clocks have stepped. The disks and
messages are equal. A running minority does not help, since in the first run its machines may have been frozen. Holds must end in the first run, so they end early in the second.

A slew changes the boot clock's rate too, but [the raw clock shows it](clock-slews.md).

## Replaced tests

Three tests required the interval to follow a repaired majority. Their successors require that after an acceptance. Two executor tests simulated the step by a jump of the
interval, which no longer happens; they now run on whole nodes. Three tests used a step during a restart to simulate an outage, and now power the machines off.
`TestFault14ProtocolClockAheadBlocksNoOtherSite` would have lost its fault, so it also deletes the stored bound, and asserts that the protocol clocks differ.
