# With a varying source address, ioredis lost its `WATCH` at shard addresses too

**Found** by a model that reviewed b7413be, which caused it.

**Symptom.** ioredis's cluster client at a shard address dialled from seven source addresses in turn, as behind a pool of NAT addresses. It watched a key, which another client changed, and reloaded the topology.
Its transaction then ran in 13 of 20 tries. With one source address none did, nor at a7a162a. At 387382e, 10 did.

**Cause.** ioredis is [shown one master](cluster-client-reorders-once.md), which followed from [the connection's IP address](topology-reload-loses-watch.md). Shard addresses had been the remedy for such a client.

**Fix.** Every connection that names ioredis is shown the same master, at both kinds of address. Shard addresses alone would not do: their topology lists the client addresses, where ioredis then reloads it.
With three nodes a site and seven source addresses, a new script was shown three masters and ran 2 of 20 transactions unguarded, at either kind of address. Afterwards it was shown one, and ran none. No pair of `ONCE` writes was out of order.

redis-py and go-redis keep a transaction on the connection of its `WATCH` across a reload, so they are still spread over the nodes. redis-py was shown three masters and ran 0 of 20; go-redis was not tried.

**Cost.** All of a site's ioredis cluster clients use one node, and all move when it fails or returns. That was not measured at full load. Plain clients can use any node.

**What remains.** ioredis with `disableClientInfo` is not recognized. A reconnect or a real change of master [still loses a `WATCH`](guard-on-another-connection.md).

**Test.** `server.TestShardTopologyOfIoredisIsIndependentOfSourceAddress`, which now covers the client address too.
