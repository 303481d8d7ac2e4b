# After `accept-time` moves a partition back, RESOLVE settles no new token

**Found by** a model that tested the [fix of the token horizons](token-horizon-across-wrong-clocks.md). It is open.

**Symptom.** The nodes of one of two partitions rebooted with clocks 2 h ahead, and ran for over a retention. The clocks were repaired, and `accept-time` was run.
`RESOLVE` of an unsent token of age 1 s then replied `forgotten` in that partition. By the code, that lasts for the step. No reply is wrong about a write.

**Cause.** Rule S5 gives the partition the earlier cluster time. Its bound never falls, so `executor.mayBeForgotten` finds a horizon in the future.

**No fix was built.** These options were considered.

| Option, by reasoning | Gap |
| --- | --- |
| Lower the bound | Replicas discard covered tokens at different times, and agree only because a bound never falls |
| Ignore a horizon in the future if the age is below the retention of the last expiry | It needs proof that no write within that age had a dropped token. New tokens then expire through the index with earlier dates, so the merged last expiry need not be the youngest |

**Test.** `nodesim.TestResolveSettlesNewTokenAfterAcceptTimeMovesAPartitionBack` is an expected failure.
