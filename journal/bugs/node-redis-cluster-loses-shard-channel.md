# node-redis's cluster client loses a shard channel after an outage

05be01f4 has it too. **Found** by a model that reviewed [the fix of row W7](ioredis-loses-subscription-after-outage.md).

**Symptom.** A site of two nodes was cut off for 25 s. Afterwards node-redis 6.4's cluster client got the messages of its `SUBSCRIBE` again, but none of its `SSUBSCRIBE`, in 4 of 4 runs.
It had emitted the error "All the root nodes are unavailable" during the outage. The plain client and the cluster clients of ioredis and valkey-glide kept their shard channels.

**Cause.** While no node of a site serves, each showed itself as the master (`buildView`), and the client saw both. By reading, the library then removes the listeners
from the former master and subscribes once at the new one, which fails without a majority.

**Fix.** While no node serves, each shows the topology of the nodes that it reaches, which is that from before the outage. The router's link tells a neighbour without a majority from a dead one.

## A master that stops during the outage

The library also subscribes only once if its master really changes: when that node stops, or in the moment between two nodes' loss of their majority.
The node closed that connection without a reply, and node-redis resends only the subscriptions that were acknowledged.
That showed in 3 of 3 runs that outlasted the library's topology refresh by 4 s.

**Fix.** At the deadline, the node acknowledges an `SSUBSCRIBE` of node-redis and those that have arrived behind it, runs no other command, and closes the connection.
The library then repeats them at each reconnection. The guarantee holds: a connection gets every message until it is closed.
Keeping the command pending was not built, since the channels would be lost if the new master stopped at any time during the outage.

**Cost.** During an outage, node-redis's `sSubscribe` resolves and the connection then reports an error, where the call was rejected before.
The library still loses a channel if its connection breaks in the 4 s before the first acknowledgement, as it would with Redis in a shorter time.

**Tests.** `clients.TestNodeRedisClusterKeepsShardChannelAfterOutage` and `TestNodeRedisClusterKeepsShardChannelIfMasterStopsDuringOutage` run the library.
`server.TestMasterIsUnchangedWhileNoNodeOfSiteServes` checks the topology, and `TestShardChannelsOfNodeRedisAreAcknowledgedBeforeTheCloseWithoutFeed` the replies.
