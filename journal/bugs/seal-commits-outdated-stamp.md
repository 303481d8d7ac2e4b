# A seal committed the outdated stamp of a frozen node

Found in the design of [rule T9](../design/frozen-clocks.md#counterexample-that-remains).

## Symptom

A node resumed from a pause of all its clocks, and proposed a hold. Every other member of a census rejected it. The seal committed it, and the hold ended early by the pause.

## Cause

The origin and the f sites outside the census are a majority. Those f could have executed the proposal without any member knowing of their votes.

## Fix

Rule T13 in [safety](../../docs/safety.md#expiry-time): a commit also needs f+1 replicas that have logged one acceptance by another site. A census that sees none can therefore abort.
The origin logs its nearest peer's vote while it waits for the farther ones. Another site uses that entry, or one more vote.

Payload version 6 selects the rule, since a logged proposal of version 5 may have committed without it. Both execute alike.

## Wrong guess

That no protocol with one round trip could exclude this. The argument let the f sites act on their own votes, which a protocol can forbid. It holds only for [two wrong clocks](holds-end-early-after-clock-faults.md).

## Cost

`TestHealthyClusterAnswersInOneRoundTrip`, seeds 1 to 4, in floors:

| | Mean write | p99 write | p99 read |
| --- | --- | --- | --- |
| Before | 1.03 to 1.04 | 1.25 to 1.27 | 1.04 to 1.05 |
| After | 1.04 to 1.05 | 1.27 to 1.29 | 1.07 to 1.08 |

An otherwise idle origin syncs once more for such a write. That adds to its latency if the nearest peer is also the last acceptor, as with three sites.
In a bare majority, a conflicting command at another site waits for the origin's entry.

## Tests

`TestSealCommitsNoOutdatedStamp`, `TestAcceptorWaitsForStampWitnesses` and `TestOnlyUnconfirmedStampsOfThisVersionNeedWitnesses`. In `TestOutdatedStampSeeds` the simulator applies the rule, and fails if an unchecked stamp executes.
