# A failed write of a membership vote was silent

**Found by** a model that tested disk faults.

**Symptom.** By reading: with a full disk, a node refused its vote, logged nothing and kept running. `reconfigure` reported only a missing quorum.

**Cause.** The error went to the proposer, which dropped it. The vote stayed in memory.

**Fix.** The node stops with the cause, as after any failed write. A missing quorum names the first node that failed, and its error.

**Test.** `node.TestFailedWriteOfVoteStopsNode`.
