# Review of the fixes for clients, listings and the order of reads

A model tested them on real processes, on four shared cores. Most clusters had three sites of two nodes. No reply was wrong, and no acknowledged write was lost.

## Finds

| Find | State |
| --- | --- |
| [Transactions that only `SPUBLISH` were not paced](../bugs/pipelined-publications-are-refused.md) | Fixed |
| [Listings were refused at the end of a shrink](../bugs/listings-are-refused-at-retirement.md) | Fixed |
| [`EXISTS` before `SUNION` is refused in long pipelines](../bugs/exists-before-sunion-is-refused.md) | Open, a regression |
| [The proof on resent pipelines](../bugs/resent-pipeline-is-reordered.md#no-fix-is-complete) lacked a premise, and its last step did not follow | Repaired. It covers only pipelines that repeat one token |

## What held

| Subject | Runs |
| --- | --- |
| Order of `MGET`, `EXISTS`, `GET`, scripts and transactions | 385,000 replies against a model, with and without local reads, under resizes, kills, pauses, partitions and jitter, and beside replicas of 05be01f4. Before the fix the checker found 4 violations in 49,000 |
| A busy connection of overlapping `MGET`s | Up to 5,000 a second without writes got no error. With writes, both the fix and 6a67d0c6 had refusals in some runs. Nothing hung |
| Listings between writes | 24,000 listings against a model, 7,000 of them pages of one slot, also in slots 0 and 16383 and with mixed versions. Over 1,000 full `SCAN`s on a shared connection during a resize had each key once |
| `KEYS` and `DBSIZE` | 5,200 replies had whole and current transactions with nodes down at two sites and during resizes. At round trips of 240 ms, 19 of 1,052 were refused, around the faults |
| `KEYS` near deadlines | 1,440 replies omitted no key whose `PERSIST` succeeded, and had no half of a group |
| Cluster clients of ioredis, node-redis and valkey-glide, at both kinds of address | Counters with tokens and subscriptions survived nine faults and resizes. The exception is documented: node-redis lost its shard channels when its master stopped during an outage |
| Refusals by library | They reach node-redis's pool, cluster and tagged clients, and valkey-glide's lazy and tagged ones. connect-redis and rate-limiter-flexible work on node-redis. The latter's valkey-glide store needs `FUNCTION`, which does not exist |
| Relayed cuts | Six exports across a cut link had a prefix of the writes, and took 4 to 5 s instead of 2 s. So had those of 6a67d0c6, so that run shows no more than that the relay works |

## Changed tests

| Test | Verdict |
| --- | --- |
| `TestDependentReadThatAMoveDividesRunsAsATransaction` | It still requires all three reads before the write. The refused watched part now repeats them at once, so the write no longer triggers that |
| `TestReplyToDividedDependentReadIsMergedInsideTheCore` | As strict: the same final assertions |
| `TestRepeatedReadThatAMoveHasDividedPrecedesTheLaterWrite` | The same assertion. Its dependent read now has only its watch answered, so it no longer covers one whose reply is stored. `TestDependentReadWithAStoredReplyIsRepeatedBeforeTheLaterWrite` restores that |
| `TestReadThatAMoveDividesPrecedesLaterReadsOfItsKeys` | Stricter: no part may start before the preliminary read's reply |
| `commands.js`, `resend.js`, `TestFault13DroppedConnectionAfterCommit` | They lose only the forms that node-redis is now refused |
| `TestEverySlotIsShownOnOneServingNode`, `newTestOptions` | The same expectations |

## Not tested

Sites of over 16 nodes, listings of users with key patterns past the bound of 1.5 s, the memory of a busy connection over minutes, and the cluster clients of go-redis and redis-py.
