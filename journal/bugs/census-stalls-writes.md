# A census stops all writes for seconds

A model that tested the replication core stopped one site, sent 4.4 million writes, and stopped a second site. Under `leaderless`, no write committed for 11 to 16 s.

## Cause

The absent site held the floor down. The census decoded and judged every proposal above the floor, and built a table of the early votes on all of their keys, in one step. Its coordinator
was silent for so long that the next site preempted it and started again.

## Fix

A proposal at or below the coordinator's stable position is already decided, so the census takes its state from the archive's header. Early votes are collected only above that position.

That is not enough after a restart or a snapshot: a checkpoint does not distinguish an aborted proposal from a committed one without effect. Votes are cumulative, so one binary search finds the prefix that they commit, for each set of
rejecting sites. Only the rest is judged, and without its keys, because no proposal becomes stable by early votes alone.

Three other steps visited the whole archive: the comparison of a received seal with the replica's history, which now reads the headers in order, and applying a seal and installing a snapshot, which now skip it.

Raising the seal's floor to the stable position would be simpler still, but every replica that lags by a millisecond would then need a snapshot.

## Result

The original reproduction has 0.7 s without a commit under both `leaderless` and `auto`, in one run each; its control had 0.6 s. The census still reads one header for each retained proposal, which the retention limit bounds.
`TestCensusDecodesNoStableProposal` checks the verdicts and the allocations, at a running and at a restarted coordinator.
