# With phpredis's key prefix, a false `CHECK` passes

Script `phpredis_prefix_disables_check`. **Found** by a model that tested the clients. Fixed where a node can detect it.

**Symptom.** With `OPT_PREFIX`, `multi()->rawCommand('CHECK', seat, 'ABSENT')->set(seat, ...)` overwrote a sold seat. `FCALL onetrip_exec` through `rawCommand` succeeded on a key without the prefix.

**Cause.** `rawCommand` prefixes nothing, and phpredis 5 has no method for `FCALL`. The guide said that every library prefixes the keys of `FCALL`. phpredis sends no library name, so the refusal of ioredis's bare `CHECK` does not apply.

**Fix.** A transaction gets `-EXECABORT` if the keys of its Redis commands all have one prefix, and a `CHECK` names one of them without it (`server/unprefixed_check.go`).
That applies only to a connection that may be of phpredis and waits for each `+QUEUED`. The guide has a recipe that passes each key through `_prefix`.

**Cost.** Such a client is also refused if it means both keys, as in `CHECK seat ABSENT` and `SET hold:seat`. It needs `onetrip_exec`: see [the regression](check-of-a-suffix-key-is-refused.md).

**Open.** An `onetrip_exec` without `_prefix` has the same bytes as that of a program without a prefix, so no node can tell them apart. So has a `CHECK` of a key that no other command of its transaction names.
A `MULTI` inside `pipeline()` is not checked, since it is sent as any client without a handshake sends one.
A Redis command that also goes through `rawCommand`, such as `INCR` of an unprefixed key, leaves no common prefix, and the seat was then overwritten.

**Tests.** `server.TestCheckWithoutThePrefixOfItsWriteIsRefused` and `clients.TestPhpredisWithAPrefixCannotHoldASoldSeat`, which runs the guide's recipe. Its case without `_prefix` is an expected failure.

**Since then.** A [review](../reviews/script-order-and-library-refusals.md) found that the test ended at a connection's first failed `EXEC`, since it shared a flag with the timeout after that error.
A persistent `RedisCluster` so overwrote the seat at its second attempt (script `phpredis_prefix_guard_ends_after_failed_exec`). It has its own flag now: `server.TestCheckWithoutThePrefixIsRefusedAfterAFailedExec`.
The error now starts with its advice, which the plain client's `CLOSED` had cut off.
