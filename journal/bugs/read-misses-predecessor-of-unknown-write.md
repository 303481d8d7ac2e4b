# A read missed the predecessor of a write that had timed out

**Found by** a model that [reviewed the order after `-UNKNOWN`](../reviews/order-after-unknown.md#leads), by reasoning. Only a scripted test has shown it.

**Symptom.** A site issued `w` on keys 1 and 2, with an offset of 2 s. After a switch it issued `x` on key 1, which timed out while that site's messages were delayed.
A later read of key 2 at another site lacked `w`. Both writes then took effect, `w` first. So `x` followed a read that was sent after its timeout.

**Cause.** A barrier covers a proposal that no reply names only if its timestamp is old enough. Within an epoch, every predecessor of `x` is older than `x`. One in an earlier epoch need not be.
Rule 22 made `x` wait for such a predecessor only if that was a piece.

**Fix.** `computeLastCommandTime` counts every pending proposal of an earlier epoch. No message, file or execution changes.

**Cost.** After a switch, a write also waits while an earlier epoch has a pending proposal whose timestamp is later than 250 ms before the write's deadline.
That takes a write near its timeout, or a clock that was seconds ahead. Nothing changes while no earlier epoch is unfinished.

**Test.** `replica.TestRule22ReadFollowsPredecessorOfTimedOutWrite`, with a mutation.
