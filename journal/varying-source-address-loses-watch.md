# With a varying source address, ioredis loses its `WATCH` at shard addresses too

**Found** by a model that reviewed b7413be, which caused it. It is open.

**Symptom.** ioredis's cluster client at a shard address dialled from seven source addresses in turn, as behind a pool of NAT addresses. It watched a key, which another client changed, and reloaded the topology.
Its transaction then ran in 13 of 20 tries. With one source address none did, nor at a7a162a. At 387382e, 10 did.

**Cause.** ioredis is now [shown one master](cluster-client-reorders-once.md), which follows from [the connection's IP address](topology-reload-loses-watch.md). Shard addresses had been the remedy for such a client.
go-redis and redis-py are shown the same topology, and were not tried.

**Why the change stays.** The [bug that it fixed](ioredis-exec-misses-watch.md) needed neither NAT nor a reload. No fix was built: one master for all clients would put a site's whole load on one node.

**Remedy.** Queue `CHECK` inside `MULTI`, as the manual advises for ioredis.

**Test.** `server.TestShardTopologyOfIoredisIsIndependentOfSourceAddress` is expected to fail.
