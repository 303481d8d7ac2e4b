# A backlog of scripts took quadratic time to order

Row C4, script `scripts_keep_replica_from_catching_up`. A model that tested scripts found it.

## How it showed

Under 1,000 slot-wide scripts and 1,000 `MSET`s a second, a node that had been down for 30 s was not ready a minute after its start.

## Cause

Each proposal of several slots was decoded again for every slot with a pending script. Each script whose slot had none visited all pending proposals.
A proposal without keys, such as a `PUBLISH`, joined the queue of every such slot, which took quadratic memory too.
And a proposal searched all its queues before it joined another, which is quadratic in the 4,000 slots of one script.

## Fix

Each pending proposal is decoded once, when a slot-wide proposal is first pending with it. It joins the queues of its active slots, and is indexed
under the others. A script takes its slot's part of the index. A proposal without slots accesses no key, as the access check confirms, so it joins no queue.

The order of conflicting proposals is unchanged, so the fix is not gated. Without slot-wide proposals it costs nothing; with them, one map update for each slot of a proposal.
The script's node is now ready after 1.4 s.

## Tests

`replica.TestBacklogOfScriptsDecodesEachPayloadAtMostThreeTimes` counts the decodings. `replica.TestProposalWaitsForEachEarlierConflictInItsSlots` compares the queues with the definition.
