# One paused partner node gives carts at its site `-NOQUORUM`

**State.** Fixed for carts on two partitions. With three, [a few refusals remain](#what-remains).

**Finder.** A model that [reviewed df0f77e9](../reviews/suspended-step-offer-timeouts-and-late-resumption.md) on real processes.

**Symptom.** With three sites of three nodes, one node of partition 1 was paused for 3 s. About 15 carts on partitions 0 and 1 got `-NOQUORUM` after 1.0 s, although every partition had a majority.
Only clients at that node's site got it. That showed in each of five pauses, equally without df0f77e9, and not without a pause.

**Cause.** The router sends both pieces to its own site, until it detects that the paused node is silent.

1. When that link fails, `deferUnknownReply` removes the piece of partition 1 from its transaction, since the paused node may still hold it.
2. The replica of partition 0 gets no offer from its partner, and returns its piece after 1 s.
3. `advanceTransaction` could not dispatch a transaction that lacked a piece, and refused the returned one with `ReplyNoQuorum`, whatever the reason.

The conversion to `-OVERLOADED` of df0f77e9 does not apply. It needs a request that is too late to start, and a site that serves every participant.

A trace of seed 1 showed that all 27 refusals came from step 3, for a returned piece of partition 0, after one dispatch and 1.0 s. Step 1 and the missing offer are inferred from the code.

**Fix,** in `router/restart.go`. The returned piece proves that the attempt is void (rule X8), also if the paused node issues its piece later. The router then moves the whole transaction to its session's hold,
as after a slot move, and sends it again under a new ID. No message changed.

It still refuses the transaction if a later command of that connection on a key of the lost piece was answered or may take effect, since it would run after that one (rule 13).
A later transaction that restarts too does not count, so a pipeline of carts on one counter restarts whole.

**Cost.** A returned piece whose partner is lost now waits until its flow has drained, like any returned request. The connection's later commands for that partition wait with it, until at most 2 s after its submission.
In the node simulator, the slowest reply on a connection of carts and writes took 1.38 s instead of 1.25 s.

**Tests.** `nodesim.TestPausedPartnerNodeCausesNoNoquorumAtItsSite` sends a cart every 10 ms, and now accepts only `OK`. Before the fix, 26 to 31 of its 100 carts got `-NOQUORUM` with seeds 1 to 4; seeds 1 to 6 pass.
Its control is `TestPausedPartnerNodeCausesNoNoquorumAtAnotherSite`. `router.TestRestartedTransactionsRunOnceAndInOrder` checks 3,000 random pipelines, and catches three mutations.
On real processes, the finder's script had 27 refusals in one run before the fix, and no error in two runs after it.

`TestCommandsBehindLostPieceRunOnceTheTransactionIsAnswered` expected that only the later commands follow a returned piece. It now expects the transaction ahead of them.

## What remains

A model that [reviewed the fix](../reviews/restarted-transactions-and-absolute-deadlines.md) pipelined `MSET`s on three hot keys in three partitions, and paused one node.
In 4 of 8 pauses that delayed the pipeline, 1 or 2 of 300 still got `-NOQUORUM`, and up to 6 with single writes between them. Without the restart, 17 to 25 did. No answer was wrong.

**Cause.** `restartTransaction` needs each later transaction on a key of the lost piece to restart at that moment. If such a successor has a piece in a third partition that has yet to be returned, the earlier one is refused.
With two partitions both pieces are in one flow, which drains first.

**Attempt.** A build in which the transaction waits while any successor may restart, but has a dispatched piece, had no refusal in four pauses. It was not kept, since its recursion over the successors is exponential
for carts that share several keys, and it adds a wait that no long run has covered.

**Test.** `router.TestTransactionRestartsIfItsSuccessorIsReturnedLater` is expected to fail. Its control returns the pieces in the other order.
