# An `-UNKNOWN` write can take effect after a later command

Fixed for a paused node, and otherwise open. The [independent check](../reviews/independent-check.md), by a model, recorded it as a limit.

`SET k first` gets `-UNKNOWN` because the node with the replica is paused. The client then sends `SET k second`, which commits through another
site. The node resumes and proposes the first write, and `k` ends as `first`. Every observer sees that same order, and the history is linearizable,
because an unknown write has no end. But a client may expect its later, acknowledged write to stay.

## The fix for a paused node

A node abandons its forwarded requests only after the receiver's lease has ended. But the receiver checked that lease only when a request arrived, so one that was already in its
replica's queue was proposed after the pause, and so was one whose first attempt a seal had aborted. Now the replica checks the lease before each attempt, and returns the request if it has ended or its link was reset.
That costs a reading of the clock for each forwarded proposal.

With only that change, the third pause of the test still failed in five of ten runs. Two stalls had extended the silence timeout beyond the pause, so the epoch stayed open, and a delegate issued a write that had been assigned
before it. That went with the extended timeout.

What remains: a broken connection gives `-UNKNOWN` at once, while the receiver may still hold a lease. A lease covers only one of a detour's two hops. A frozen machine's clock does not see its lease end.

## Why the rest has no fix

Assume that a write commits in one round trip, that a node answers in bounded time, and that no result depends on a minority's clocks.
Node N sends the write W towards the other sites, and another node's write T is acknowledged before W reaches any of them. Compare two runs:

1. W was sent first and delayed. N answered `-UNKNOWN`, and the client then sent T.
2. T was acknowledged first. The client then sent W, whose messages have the same content, because the clocks at N's site are behind.

N's site is then cut off. In the second run that happens just after the votes have reached N, which has acknowledged W. The other sites receive the same messages in both runs.
In the second they must commit W after T, so they do that in the first too.

## Options that give up an assumption

None was built.

| Option | Cost or gap |
| --- | --- |
| N confirms W after a majority has ordered it | Two round trips for every write |
| N sends `-UNKNOWN` only after a majority has fenced W | The outcome is then known. Without a majority there is no reply |
| W expires by N's clock, and N waits for that | It is right only while that clock is. It would make the case rarer, and each `-UNKNOWN` take 3.1 s |
| Later commands of the same connection carry a fence for W | A stored record and a look-up for every write. A pool sends the later command on any connection |

A client that needs the order has it today: it sends the write with a token, and calls `RESOLVE` before its next command on those keys.
Commands that were already [pipelined](unknown-write-overwrites-pipelined-write.md) need nothing.

## Tests

`clients.TestUnknownWriteDoesNotOverwriteLaterWrite` failed in the first round of each of four runs without the fix, and passed ten runs with it. `router.TestWriteAtPausedNodeIsAbandonedFromItsUnknownReplyOn` and
`replica.TestRule7AbandonedRequestIsNotProposed` are deterministic. `router.TestUnknownWriteIsNotProposedAfterOneSidedDisconnection` is expected to fail.
