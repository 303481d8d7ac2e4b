# Releases by `EXPIRE seat 0` make pipelines time out

**Found** by a model that tested the clients.

**Symptom.** Each of seven sites sent 100 operations a second on 20 seats, over one connection. 70% were holds with a refund to the customer's own counter, and 30% were `EXPIRE seat 0`.
Without a fault, a third got `-UNKNOWN` or `-NOQUORUM`.

**Cause.** An `EXPIRE` must declare the counters of the hold that it will find. If it lacks one, it is proposed again, with every later write of its connection that depends on it.
[A retry](takeovers-of-a-hold-time-out.md) knew only the holds that had executed or had lacked keys themselves. So it usually missed again, and a connection advanced by one collision in each round trip.

**Fix.** A retry that expires a key at once also declares the counters that voided writes, and the pending writes on the retried keys, attach to that key. These are hints, so execution and the formats are unchanged.

Seven nodes shared four cores of a busy machine. Each number is one run.

| Build | `-UNKNOWN` and `-NOQUORUM` of 7,000 | Median, s | At three times the rate, of 21,000 | `-OVERLOADED` there |
| --- | --- | --- | --- | --- |
| 387382e | 5,734 | 2.5 | Not run | |
| Before | 2,470 | 2.2 | Not run | |
| Voided writes, for every key of every retry | 66 | 0.51 | 669 | 12,156 |
| Voided writes, for immediate expiries | 3, 146, 0 | 0.43 to 0.53 | 398 | 10,073 |
| **Pending writes too** | 0, 0, 0, 0 | 0.28 to 0.30 | 2,004 | 4,037 |

**A regression, and its fix.** At first every repeated release declared up to 128 such counters for each seat, so a retry could be many times the size of its pipeline. A model that tested the change
sent bursts of up to 2,000 holds and releases from two of three idle sites, on four cores. Now only the first release of a key in a retry declares them, and a retry declares about 4,096 at most.
The load above then had no error in two runs, at a median of 0.27 s.

| Hints | Bursts with `-OVERLOADED` or `-UNKNOWN` |
| --- | --- |
| None | 3 of 18 |
| For every release | 17 of 18 |
| For the first release of a key | 9 of 27 |
| **The same, up to 4,096** | 4 of 21, with no `-UNKNOWN` |

**Cost.** A replica decodes each voided write, and before a retry it scans the queues of that retry's keys. A partition keeps a second table of up to 128 counters for each of about 1,024 keys. A first attempt is unchanged.

**The second fix.** No hint covers a hold that is still on its way from another site, and each such miss cost the connection a round trip. Since rule 21 covers these commands, their third attempt was already slot-wide,
but execution accepted a slot key for a counter only in a script. From cluster version 2 on it does so for any program that may refund at once, so the third attempt cannot miss. That adds no cost.
In the node simulator, seven sites with 500 operations a second each had 2,461 and 2,667 `-NOQUORUM` of 21,000 in two seeds, and have no error.

**Tests.** `replica.TestEverySiteObservesAVoidedWrite`, `replica.TestRetryObservesThePendingWritesOnItsKeysOnce`, `partition.TestRetriedPipelineDeclaresABoundedNumberOfConcurrentCounters` and `partition.TestOnlyAnImmediateExpiryDeclaresTheCountersOfVoidedWrites`.
The second fix has `nodesim.TestPipelinedHoldsAndImmediateExpiriesOfAllSitesGetNoError` and `command.TestSlotWideImmediateExpiryNeedsNoCounterKeyFromClusterVersion2`.
`replica.TestUnseenCountersCostAPipelineOneRetry` is still expected to fail: it asks for one retry, and the product needs up to two. It was deleted with that fix, and [restored](../reviews/outage-fixes.md#changed-tests) with a state machine that accepts a slot key.
