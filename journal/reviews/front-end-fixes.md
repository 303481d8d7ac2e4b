# Review of the fixes in the front end

A model that had not written them tried to break the fixes of rows C5, L6, L7, W6, W7, W9, W11, O2, R3 and parts of C3 and C7, for about 15 minutes, on real processes.
The commits are 4576218f, 7a979281, 8c3847e4, 86d6059d, 4128bfe9, 2419b4ff and 11fa93d7. Most clusters had three sites of two nodes, on four cores of a busy machine.

## Finds

| Find | In 05be01f4 | State |
| --- | --- | --- |
| A resent pipeline of [scripts that call `TOKEN`](../bugs/resent-pipeline-is-reordered.md) gets two `OK`s and keeps the first write | Yes | Fixed as far as the other forms of a token |
| valkey-glide runs `EXEC` [without its `WATCH`](../bugs/glide-and-node-redis-lose-guards.md), and node-redis's `keyPrefix` disables `CHECK` | Yes | Open, with a test |
| node-redis's cluster client [loses a shard channel](../bugs/node-redis-cluster-loses-shard-channel.md) after an outage | Yes | Open, without a test |
| Of 3,000 pipelined transactions that only publish on two channels, [about 2,280 get `-OVERLOADED`](../bugs/message-is-overtaken.md); of 300, none | No | Documented, not repaired. The order of both channels needs a transaction across partitions, which has that limit |

## What held

| Trial | Result |
| --- | --- |
| 26 scripts of these fixes and of earlier bugs nearby | 25 pass. `ioredis_refresh_loses_watch` has no result, since ioredis is now refused `WATCH` |
| 36 workers with random pipelines of blocking pops, writes, transactions and long requests, sent in fragments, for 75 s with a partition, a pause, a kill and a drain. Once plain and once with TLS | 53,000 replies and 5,364 members. None was lost or repeated, no read missed its connection's write, and no key stayed refused |
| The same workers through a resize and the drains of their own three nodes | 30,930 replies and 3,144 members, none lost or repeated, and no error reply |
| Four publishers with 11 forms of publication and six subscribers, through a resize and a kill | 19,231 messages. None was missed or repeated, and each channel had one order |
| The same from 05be01f4 through a rolling upgrade and its finalization | 17,015 messages, none missed or repeated, and `verify` passed. The orders differed only before the finalization |
| 11 subscribers of ioredis, node-redis, valkey-glide and redis-py through a partition of 25 s | All returned, except that shard channel and two `listen` loops of redis-py, which raised `ConnectionError` |
| `XREAD BLOCK` with `+`: a deleted last entry, an emptied stream, and beside `$` | No entry was skipped, and no old one returned |

Not reached: a rollback, a full client memory, the lost pieces of O2 beyond their script, go-redis's subscriber, and phpredis.
By reading, phpredis's `rawCommand` ignores its prefix option, also for `onetrip_exec`.

## Changed tests

| Test | Verdict |
| --- | --- |
| `TestWaiterThatClosesAfterLongPipelinePopsNothing` | Was an expected failure. It now pushes only after the node has ended the connection, which the former code never did |
| `TestRefusedWriteOfResentPipelineRunsLast`, `TestIoredisKeyPrefixCoversCallsAndSkipsOnce`, the ioredis case of `TestGuardDoesNotCoverWriteOnAnotherConnection`, `TestSubscribeWithoutFeedIsRefused` | Asserted the bugs. Their replacements assert the right results |
| The tests of accepted slots in `misrouted_test.go` and `former_slots_test.go`, and that of key suffixes | Tested deleted heuristics. The replacements require a refusal in every case that those refused |
| `TestMisroutedOnceIsRefusedWhileItsOwnerStalls`, `TestClusterPipelineKeepsOrderOfOnceWithoutLibraryName` | Merged, and stricter: the connections are new |
| `TestClusterPipelineKeepsOrderOfOnceWithKeyPosition`, `TestClientThatRoutesByKeyKeepsItsSubstituteAfterAnOutage`, and ioredis's `CHECK`, `WATCH`, `ONCE` and `TOKEN` in `commands.js` and `resend.js` | Asserted correct programs that 05be01f4 documents and that now get an error. They are gone with that promise, which needs an upgrade step. ioredis's resend of a `MULTI` with a token can no longer occur |
| `prefix.js` | It expects `EXECABORT` instead of the text, which `TestIoredisIsRefusedWatchAndBareCommands` checks |
| `TestReportedWatchFailureRefusesTheNextTransaction`, `TestWatchRefusedBehindFullPipelineRefusesOnlyTheNextTransaction` | Their predecessors asserted the unguarded run. The first had come to accept any counter after a refusal, and has exact values again |
| `TestWaitersClaimMembersInArrivalOrder`, `TestLargeRefundTreeIsRefusedUntilTheSweepHasReducedIt` | The same steps, and one more each |
| `FuzzPatternIndex`, `TestClusterPipelineKeepsOrderOfOnceWithDefaultSettings` | The same assertions |
| `reply_count_test.go` | New in 86d6059d, and 4128bfe9 narrowed it with its limit to empty values |
