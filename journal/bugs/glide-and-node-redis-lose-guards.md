# valkey-glide and node-redis lose the guard of a transaction

It is row W9 in two more tested libraries, and 05be01f4 has it too. **Found** by a model that reviewed [the fix for ioredis](libraries-reorder-or-unguard-bare-commands.md).

| Library | Symptom | Cause |
| --- | --- | --- |
| valkey-glide 2.6, plain and cluster | After a restart of its node between `WATCH` and `EXEC`, the last unit of a stock was sold twice | It reconnects silently, and keeps no state of `WATCH` |
| node-redis 6.4 with `keyPrefix` | `CHECK seat ABSENT` passed in a `MULTI`, which overwrote the sold seat | `addCommand` prefixes no key, and `set` does |

Each showed in 3 of 3 runs, and not without the restart or the prefix. `checkLibrary` refused these forms only to ioredis.

**Fix.** A node refuses `WATCH` to valkey-glide, and Onetrip's bare commands to node-redis. Each error names `onetrip_exec`, whose keys node-redis's `fCall` prefixes.
A node sees neither the prefix nor the earlier connection, so it cannot [give the right answer](guard-on-another-connection.md#why-no-server-can-fix-the-rest).

**Cost.** Correct programs that used those forms must change to `onetrip_exec`. That includes node-redis without a prefix, for which the manual advised `multi`.
redis-py's cluster client loses a `WATCH` too, but has the name of the plain client, which reports the reconnect and which rq needs with `WATCH`.

**Tests.** `clients.TestGlideAndNodeRedisKeepTheGuardOfATransaction` and `server.TestGlideIsRefusedWatchAndNodeRedisBareCommands`. The programs `commands.js` and `resend.js` now use `fCall` or expect the refusal.
