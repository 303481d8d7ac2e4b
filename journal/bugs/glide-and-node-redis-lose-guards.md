# valkey-glide and node-redis lose the guard of a transaction

Open. It is row W9 in two more tested libraries, and 05be01f4 has it too. **Found** by a model that reviewed [the fix for ioredis](libraries-reorder-or-unguard-bare-commands.md).

| Library | Symptom | Cause |
| --- | --- | --- |
| valkey-glide 2.6, plain and cluster | After a restart of its node between `WATCH` and `EXEC`, the last unit of a stock was sold twice | It reconnects silently, and keeps no state of `WATCH` |
| node-redis 6.4 with `keyPrefix` | `CHECK seat ABSENT` passed in a `MULTI`, which overwrote the sold seat | `addCommand` prefixes no key, and `set` does |

Each showed in 3 of 3 runs, and not without the restart or the prefix. `checkLibrary` refuses these forms only to ioredis.

**Remedy.** `CHECK` inside `onetrip_exec`. node-redis's `fCall` prefixes its keys.

**Proposed fix.** Refuse `WATCH` to valkey-glide, and Onetrip's bare commands to node-redis. A node cannot see the prefix, so that also breaks the correct programs without one, for which the manual advises `multi`.

**Test.** `clients.TestGlideAndNodeRedisKeepTheGuardOfATransaction` is expected to fail.
