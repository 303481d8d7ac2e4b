# At shard addresses, ioredis ran `EXEC` without its `WATCH` on a healthy site

**Found** by a model that tested the clients. 387382e, which showed ioredis one master, does not have it.

**Symptom.** With three nodes a site, ioredis's cluster client watched a key, which another client changed. A transaction of only `ONEXPIRE` then ran in 14 of 20 tries.
Two `ONCE` writes of one key that were not awaited took effect [out of order](cluster-client-reorders-once.md) in 3 of 20.

**Cause.** ioredis finds no key in a command that Redis lacks, and sends it to a random master. A shard address showed several, and any node runs any key.

**Fix.** ioredis is [shown one master](cluster-client-reorders-once.md) at a shard address too. Both cases then showed in 0 of 20.

**Test.** `server.TestMisroutingLibraryIsShownOneMasterAtShardAddress`.
