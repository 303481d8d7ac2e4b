# ioredis's `keyPrefix` skips `XBACKLOG` and `DELIFEQ`

**Found** by a model that tested the clients.

**Symptom.** With a `keyPrefix`, `XBACKLOG` reported 0 for a stream with 3 entries, and `DELIFEQ` kept a lock. Both ran on the key without the prefix, and got no error.

**Cause.** `isOwnCommand` lacked the two, so [the refusal of bare commands](libraries-reorder-or-unguard-bare-commands.md) missed them.

**Fix.** It has them. ioredis and node-redis get an error for both, and a client that may have several masters gets one for `XBACKLOG` at a shard address.
`DELIFEQ` still runs there, since valkey-glide has a method for it, and its first argument is its key.

**Cost.** Those clients must send them inside `onetrip_exec`, also without a prefix.

**Tests.** `clients.TestIoredisIsRefusedEveryCommandWhoseKeysItDoesNotKnow` derives the list from `COMMAND` and the library's table. `server.TestShardAddressRefusesOwnCommandsInEveryTopology` covers the shard address.
