# Review of `onetrip_exec`, the routing refusals and the phpredis workaround

A model that wrote none of this code read it, and used it through stock libraries on clusters of three sites with two nodes each.

## What held

| Check | Result |
| --- | --- |
| 48 clients compete for seats through the helpers for 70 s: ioredis with and without `keyPrefix`, node-redis, valkey-glide, redis-py and its asyncio client; plain and cluster; RESP2 and RESP3; client and shard address. Two kills, a pause, a partition and `resize 3` | 51,948 transactions and 7,692 grants. The counters sum to 7,692. No seat or counter value was granted twice, and no client was stuck |
| In that run, a duplicate, `RESOLVE` and an `FCALL_RO` read follow every transaction of Python, and every third of Node.js | Each agreed with the first outcome, also after `-CHECKFAILED` |
| 18 valid and malformed calls as a `read-only` and a `read-write` user, over TLS | No write passed the role or `FCALL_RO`. Each error names its cause |
| phpredis: nine shapes of transaction; plain, persistent and cluster; read timeouts of 0.4, 0.7 and 5 s | No wrong reply. Below 1 s, up to two later commands throw `CLOSED`. After a refused queued command, `RedisCluster` stays in its own `MULTI` mode |
| Interactive redis-cli, idle for 2 s after `-CHECKFAILED` | Stays connected |

go-redis ran only in the project's own tests, which include the faults of `examples/booking`.

## Findings

### The workaround for phpredis let redis-cli overwrite a sold seat

With piped input, redis-cli sends no `COMMAND`, and its requests equal those of phpredis. After a failed hold and a pause of 1.5 s, it took the two `-CLOSED` errors for the
replies to its next `MULTI` and `CHECK`. It lost one more command to the disconnect, reconnected, and ran `SET` alone. It exited 0. Release 482090b refused that hold.

| Option | Result |
| --- | --- |
| Remove the workaround | Not built. phpredis would wait for its read timeout again |
| Close without errors | Tried earlier: phpredis does not reconnect. redis-cli would still lose its `MULTI` |
| An error that starts with a negative number, which phpredis should take for a null array | Not built. It changes the documented reply for every such client |
| Separate the errors by LF, with a bare CR in the last | Chosen. phpredis splits at LF. hiredis reports a protocol error, on which redis-cli exits 1 instead of reconnecting |

A lower-case `exec` is now exempt too. The script still stops where it used to continue, so the changelog tells its author to add `-3`. Only redis-cli 8.8 was tested.
Test: `clients.TestPipedRedisCLIRunsNoWriteWithoutItsCheck`.

### phpredis raced with the FIN

The errors and the FIN were separate segments. A command between them threw `read error on connection`. With 30 clients at a time on two cores, 21 of 300 programs
finished. With `TCP_CORK` all 300 did. Test: `TestEveryPhpredisClientReconnectsAfterFailedCheck`, in which 4 of 30 clients failed before.

By reading, an `EXEC` that is rejected before its dispatch, as after a lowered role, was not tracked, and would have shifted the replies. It is tracked now.

### A stall disabled the refusal of a misrouted `ONCE`

`TestClusterPipelineKeepsOrderOfOnceWithoutLibraryName` had been cut from 100 pipelines to 2 after a failure. Restored, three at a time on two cores, with 60 busy loops
during the first 100 s, it failed in 2 of 12 runs, at pipelines 65 and 5. A log of each view gave the cause: a node's replica stopped serving, or its link timed out, for 100 to
300 ms. Its neighbour was then shown with all 16,384 slots, and accepted every `ONCE`, while the client still used both nodes. The earlier fix had shortened only the time after that.

### A node's restart broke clients that route by key

node-redis with the key as `firstKey`, as the docs of 482090b require, reloaded its topology during a 9 s outage. From 12 s after the restart, every `ONCE` on that node's slots
failed, since the library never reloads by itself. go-redis with `DisableIdentity` and `SetFirstKeyPos(3)` got the same error. With 482090b, node-redis had no such error.

These two findings need opposite changes of the same timeout, so the rule now uses what is known about the connection.

| Connection | A substitute's slots |
| --- | --- |
| It has had a refusal, or is valkey-glide | Never accepted |
| It was open during the outage, or within as long after it | Accepted for two minutes; from node-redis without a limit |
| It was opened later | Refused, so that a new program that misroutes fails at once |

With the busy loops during the first 200 s, the restored test then passed 12 of 12 runs. node-redis had no error in the 139 s after the restart.
Tests: `TestMisroutedOnceIsRefusedWhileItsOwnerStalls`, `TestClientThatRoutesByKeyKeepsItsSubstituteAfterAnOutage` and `server/former_slots_test.go`.
The first still failed with the fix until it used a pipeline: I had assumed one pool of connections, and go-redis has a second one for pipelines.

Rejected by reasoning: refusing at every substitute stops correct programs during each failover. Exempting node-redis hides a token that is passed as `firstKey`.
Showing it one master removes its reason to use shard addresses.

**What remains.** A connection's first misrouted command equals that of a correct client with an earlier topology. So a connection without a refusal is accepted at a substitute,
now for up to two minutes after the outage, and any connection is after a slot move. Such a program gets errors at all other times. node-redis gets errors if it reconnects
without a reload.

### Two helpers encoded wrong arguments

The Node.js helper took any object for a key, so `SET seat <Buffer>` was encoded with the value `2`. An undefined token became `undefined`, which all such writes would share.
Both now throw. Python's `Key(b"seat")` named the key `b'seat'`, although redis-py returns keys as bytes. It now decodes them.

### Left as it is

The refusal for ioredis also hits a program without `keyPrefix` that checks `{s}:seat` and writes `hold:{s}:seat`. Another written key without that prefix would usually
exonerate it, but not if ioredis lacks that command in its table. The error is deterministic and has an upgrade step, while a missed prefix sells a seat twice.

## Changed tests

| Test | Verdict |
| --- | --- |
| `TestClusterPipelineKeepsOrderOfOnceWithoutLibraryName` | Weakened, and restored to 100 pipelines |
| The former expected failures in `library_limits_test.go`, `keyspace_test.go`, `silent_test.go` and `once_order_test.go` | As strict or stricter: each asserts the documented value or error. The asyncio test accepts two outcomes, as before |
| `TestIoredisKeyPrefixCoversCallsAndSkipsOnce` | Stricter |
| The late attempt in `examples/booking`, and the failed check in `command/token_test.go` | Follow the new rule for tokens. The counters are still checked, and `token_failure_test.go` covers the removed line |
| The benchmark's fakes, defects and comparison with the docs | The same defects in the new form. The comparison now covers the whole recipe |
| `SkipIfShort` in the server's tests | No change outside `-short` |
| `TestOnlyAnUnidentifiedSilentClientIsClosedAfterAFailedStepwiseExec`, changed here | Compares the exact bytes of the closing errors |
| `TestFormerSlotsAreAcceptedOnlyForTheirRetention`, changed here | The same times and results, for a connection that is new at each step |
