# ioredis's `keyPrefix` makes `CHECK` guard another key

**Found** by a model that tested the clients, at c147650.

**Symptom.** With `keyPrefix: "app:"`, two transactions of `CHECK {s}:seat ABSENT` and `SET {s}:seat` both committed.

**Cause.** ioredis prefixes only the keys of commands in its built-in table, and never asks the server for a command's keys. So the server is asked to check one key and write another.

**Why the server cannot fix it.** That is a valid transaction, and the recipes check keys that they do not write. Refusing one because a key is a suffix of another would break programs that mean it.

**Since then.** Such a transaction from ioredis is [refused](libraries-miss-keys-of-own-commands.md), and `onetrip_exec` has its keys prefixed. `clients.TestIoredisKeyPrefixCoversCallsAndSkipsOnce` replaces the expected failure.
