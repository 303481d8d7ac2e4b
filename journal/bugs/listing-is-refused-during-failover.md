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

**Regression.** At first every listing waited 1.9 s while a partition had no majority, and the later writes of its connection waited for it. A model that tested the fix polled `DBSIZE` beside writes of a healthy partition.
Their median rose from 0.14 s to 0.97 s at round trips of 130 ms, and at 300 ms 865 of 980 got `-OVERLOADED`. The node now repeats a cut only within 1.9 s of its first failure since a result.

**Cost.** The listings of those first 1.9 s of an outage delay the later writes of their connections, once. The tester's script then had a median of 0.18 s and a maximum of 1.9 s at 130 ms, and 176 refusals at 300 ms, so it still fails.
The fix stays, since the old bug took only a short pause, and this one takes a partition without a majority and a shared connection. `TestFirstListingOfAnOutageDelaysNoWrite` is an expected failure.
If no listing has succeeded at a node since an outage, its next failure is not repeated.

**Tests.** `nodesim.TestListingWaitsUntilAReplicaServes` and `TestListingTakesAnotherCutAfterTheLossOfASnapshot`, with a mutation each. Both failed with each of 12 seeds before.
`TestListingDelaysNoWriteDuringALongOutage` and a third mutation cover the regression.

## What remains

A model that tested the last change found two more cases. No fix was attempted for either.

- If the site's own replica is down too, or the others are paused, one attempt waits at a remote replica for most of the deadline. At round trips of 130 ms, 368 of 480 writes behind a polled `DBSIZE` got `-OVERLOADED`, for the whole outage.
  The code before the repetition gave 374, and 05be01f4, which orders no write behind a listing, none. An attempt could be bounded by a few round trips once the failures are old. `TestListingAtASiteWithoutTheReplicaDelaysNoWrite` is an expected failure.
- Only a result clears the start of the failures, so the listing after a refused one is not repeated. `TestListingAfterARefusedOneWaitsUntilAReplicaServes` is an expected failure.
