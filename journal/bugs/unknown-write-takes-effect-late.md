# An `-UNKNOWN` write can take effect after a later command

Fixed unless clocks are wrong. The [independent check](../reviews/independent-check.md), by a model, recorded it as a limit.

`SET k first` gets `-UNKNOWN` because the node with the replica is paused. The client then sends `SET k second`, which commits through another
site. The node resumes and proposes the first write, and `k` ends as `first`. Every observer sees that same order, and the history is linearizable,
because an unknown write has no end. But a client may expect its later, acknowledged write to stay.

## The fix for a paused node

A node abandons its forwarded requests only after the receiver's lease has ended. But the receiver checked that lease only when a request arrived, so one that was already in its
replica's queue was proposed after the pause, and so was one whose first attempt a seal had aborted. Now the replica checks the lease before each attempt, and returns the request if it has ended or its link was reset.
That costs a reading of the clock for each forwarded proposal.

With only that change, the third pause of the test still failed in five of ten runs. Two stalls had extended the silence timeout beyond the pause, so the epoch stayed open, and a delegate issued a write that had been assigned
before it. That went with the extended timeout.

## The fix for every other route

Five gaps remained. The first two were known, and the others were found by following the write to its timestamp.

| Gap | Fix |
| --- | --- |
| A broken connection gave `-UNKNOWN` at once, while the receiver still held a lease | The reply waits for the end of that lease: under 1 s inside a site, and up to 1.4 s plus a round trip between sites |
| A lease covers only one of a fallback route's two hops | The reply waits for the deadline, unless the request was restricted to the receiver's own replica |
| The receiver converted a deadline by its own offset, less the measured round trip. With messages 300 ms slower than that, its deadline followed the sender's | The sender's offset converts it. That includes the delay of the opposite direction, so the result is never later |
| An attempt that starts just before the deadline has a timestamp beyond it, by its site's offset and its retry lead | It is not started, so the write is refused. It could hardly have executed in time |
| A delegate gave a forwarded proposal a new timestamp, however late | The forward has the deadline. Beyond it, the proposal names itself as its predecessor, so rule 8 voids it |

Only the reply of a lost write waits. Its flow takes another route at once, and its keys are refused meanwhile. A connection's later replies wait behind it, which is the cost.
Waiting for the deadline on every route would have been simpler, but stalls a connection for 3.1 s after each crash of a node at its site.
A delegate could instead have ended the stream at an expired proposal, which costs an epoch.

**What failed.** Converting the deadline when the request was queued failed three of the router's random tests: after a stall, the first heartbeat was 1.5 s old, and a request was refused as late. The offset now goes in the header, at the flush.
I expected a delegate's backlog on slow links to show its gap. About 50 scripted combinations of bandwidth, stalls and pauses did not, because pacing held the later write back, or the timeout's seal came first.
A request that starts 20 ms before its deadline, 100 ms from its delegate, does.

What remains depends on clocks. A frozen machine does not see a lease or a deadline end, and a protocol clock that is ahead of another site's orders its writes later by that much.

## A lease does not bound a timestamp

Answering at the end of a last hop's lease was wrong. The lease bounds the start of an attempt, but only the deadline bounds its timestamp.
`router.TestLastAttemptOfUnknownWritePrecedesLaterWrite` runs real routers with a model of the replica's rule. With an offset and retry lead of 300 ms, the lost write's
timestamp was 55 ms after that of the client's next, acknowledged write. With 2.4 s it was 2,045 ms after it, and with none it was before it.

| Option | Cost |
| --- | --- |
| Compare the timestamp with the lease | No retry on long links, where the lead exceeds a lease of 0.8 s |
| Wait for the lease and the greatest lead | That lead is eight times the first, and a delegate's timestamp is still bounded only by the deadline |
| Wait for the deadline on every route (built) | After a crash, a connection with a lost write waits 3.1 s instead of about 1 s |

Six router tests expected the reply at the end of the lease. They now require it at the first tick from the deadline on.

## Why the rest has no fix

Assume that a write commits in one round trip, that a node answers in bounded time, and that no result depends on a minority's clocks.
Node N sends the write W towards the other sites, and another node's write T is acknowledged before W reaches any of them. Compare two runs:

1. W was sent first and delayed. N answered `-UNKNOWN`, and the client then sent T.
2. T was acknowledged first. The client then sent W, whose messages have the same content, because the clocks at N's site are behind.

N's site is then cut off. In the second run that happens just after the votes have reached N, which has acknowledged W. The other sites receive the same messages in both runs.
In the second they must commit W after T, so they do that in the first too.

## Options that give up an assumption

Only the third was built.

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
`replica.TestRule7AbandonedRequestIsNotProposed` are deterministic. So are `router.TestUnknownWriteIsNotProposedAfterOneSidedDisconnection`, its neighbours,
`sim.TestRule7DelegateVoidsWriteAfterItsDeadline` and `TestRule7NoAttemptHasTimestampBeyondItsDeadline`. The router's simulation checks every `-UNKNOWN`, also under random faults.
`router.TestLeaseEndsByUnknownReplyIfItsClockStandsStill` is expected to fail. [Two more gaps](unknown-write-follows-later-commands.md) were found later.
