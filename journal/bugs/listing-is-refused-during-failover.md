# `KEYS` and `DBSIZE` got `-NOQUORUM` during a short failover

**Found** by a model that repeated the tests on oversubscribed processors. `clients.TestEachKeyIsCountedOnce` failed in one of six runs.

**Symptom.** A listing of several partitions got `-NOQUORUM` with over 2 s of its deadline left, while a `GET` of the same partition waited and succeeded.

**Cause.** A listing asked each replica of a partition once. While the live sites change, none may serve for a moment. A listing was also refused if a node failed after it had pinned its snapshot.

**Fix.** In both cases the node takes another cut after 100 ms. Like the router, it stops 1.2 s before the deadline. No message changes.

| Test, with nodes paused at random for up to about 500 ms | Failed runs before | After |
| --- | ---: | ---: |
| `clients.TestEachKeyIsCountedOnce`, paused for 30% of the time | 3 of 5 | 1 of 8 |
| A simulated growth from one partition to two, paused for 25% | 8 of 16 | 2 of 16 |

The remaining refusals came at the end of the deadline.

**Cost.** While a partition has no majority, a listing is refused after about 1.9 s instead of at once. Later writes of its connection wait for it.

**Tests.** `nodesim.TestListingWaitsUntilAReplicaServes` and `TestListingTakesAnotherCutAfterTheLossOfASnapshot`, with a mutation each. Both failed with each of 12 seeds before.
