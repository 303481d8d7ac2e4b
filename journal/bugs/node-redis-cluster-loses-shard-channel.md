# node-redis's cluster client loses a shard channel after an outage

Open. 05be01f4 has it too. **Found** by a model that reviewed [the fix of row W7](ioredis-loses-subscription-after-outage.md).

**Symptom.** A site of two nodes was cut off for 25 s. Afterwards node-redis 6.4's cluster client got the messages of its `SUBSCRIBE` again, but none of its `SSUBSCRIBE`, in 4 of 4 runs.
It had emitted the error "All the root nodes are unavailable" during the outage. The plain client and the cluster clients of ioredis and valkey-glide kept their shard channels.

**Cause.** While no node of a site serves, each shows itself as the master (`buildView`), and the client saw both. By reading, the library then removes the listeners
from the former master and subscribes once at the new one, which fails without a majority.

**Remedy.** Use `SUBSCRIBE`, or the plain client. Every node delivers every channel.

**Proposed fix.** Show one master while no node serves. A node must then tell a neighbour without a majority from a dead one.

**Tests.** Both are expected to fail. `clients.TestNodeRedisClusterKeepsShardChannelAfterOutage` runs the library through an outage of 15 s, and depends on timing.
`server.TestMasterIsUnchangedWhileNoNodeOfSiteServes` shows the change of the master in every run.
