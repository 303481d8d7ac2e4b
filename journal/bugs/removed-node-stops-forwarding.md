# One cut link made a removed node refuse its clients for good

**Found by** a model that tested `init`, `reconfigure` and draining.

**Symptom.** A removed node kept running for its clients. One link was cut for 12 s. It then answered `-NOQUORUM` to everything.

**Cause.** One failed call from any acceptor counted as proof that the node had stopped. A node outside the membership has no links.

**Fix.** It is dropped only if no acceptor reaches it. That is still a guess, so a running node that finds itself dropped adds its entry again.

**Test.** `nodesim.TestRemovedNodeForwardsAfterCutLinks`.
