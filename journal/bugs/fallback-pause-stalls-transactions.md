# A short pause at the fallback site stalled transactions until they were refused

**Found by** a model that tested the fixes with short pauses of nodes. It is open, and 8ff99cab has it too.

**Symptom.** In five sites of two nodes, one node was down, so its site sent transactions on two partitions through a fallback site. A node there was paused for 0.4 s.
A connection with 40 transactions a second then got about 55 `-NOQUORUM` or `-OVERLOADED`, each after 2 s, in 6 of 7 pauses. Every partition had a majority, and no answer was wrong.
A site also uses its fallback route while one of its replicas waits to vote again, so no node has to be down.

**Cause**, confirmed by a trace.

1. The other node of the fallback site finds the paused one silent. Its router returns that partition's piece in `advanceFlow`, and submits the other piece to its own replica.
2. Only a partition sends `itemRefusal`, so the submitted piece stays offered.
3. `repeatOffers` does not return it, since the paused node is back and other clients' transactions make `arePartnersExecuting` true. It waits until its deadline.
4. The client's router knows that the transaction is void, but `advanceTransaction` waits for the dispatched piece. The later requests of both flows wait too, and are refused.

**No fix was attempted.** The first to try: a router that returns or refuses a forwarded piece sends `EncodeRefusal` to its site's replicas of the other participants.

**Test.** `nodesim.TestPieceReturnedByFallbackRouterStallsNoTransaction` is an expected failure.
