# node-redis's cluster client loses a shard channel after an outage

05be01f4 has it too. **Found** by a model that reviewed [the fix of row W7](ioredis-loses-subscription-after-outage.md).

**Symptom.** A site of two nodes was cut off for 25 s. Afterwards node-redis 6.4's cluster client got the messages of its `SUBSCRIBE` again, but none of its `SSUBSCRIBE`, in 4 of 4 runs.
It had emitted the error "All the root nodes are unavailable" during the outage. The plain client and the cluster clients of ioredis and valkey-glide kept their shard channels.

**Cause.** While no node of a site serves, each showed itself as the master (`buildView`), and the client saw both. By reading, the library then removes the listeners
from the former master and subscribes once at the new one, which fails without a majority.

**Fix.** While no node serves, each shows the topology of the nodes that it reaches, which is that from before the outage. The router's link tells a neighbour without a majority from a dead one.

**What remains.** The library still subscribes only once if its master really changes during an outage: when that node stops, or in the moment between two nodes' loss of their majority.
`clients.TestNodeRedisClusterKeepsShardChannelIfMasterStopsDuringOutage` is the expected failure. It showed in 3 of 3 runs that outlasted the library's topology refresh by 4 s.
The channel survived one run that healed 6 s after the kill, and two runs with the kill and no outage.

**Tests.** `clients.TestNodeRedisClusterKeepsShardChannelAfterOutage` runs the library through an outage of 15 s, and `server.TestMasterIsUnchangedWhileNoNodeOfSiteServes` checks the topology.
