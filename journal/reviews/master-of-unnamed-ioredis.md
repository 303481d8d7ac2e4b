# Review of the master of ioredis without its library name

A model that had not written 58805646 tested it on real processes, with three sites of three nodes on three cores of a busy machine.
Its original script passes, and its test fails without it. It changes no existing test, and its topology needs cluster version 2.

Sixteen cluster clients of ioredis 6.2 with `disableClientInfo` ran transactions whose watched key always changed before `EXEC`. They used client and shard addresses, and fixed and varying source addresses.
Fourteen reloaded their topology every 200 ms. Each row had one run unless it says otherwise.

| Case | Result |
| --- | --- |
| Cluster version 2 without faults, or while another node than the master fails and returns | No lost `WATCH`, and the master of named ioredis clients |
| The master is killed, paused or drained, and returns | At most one lost `WATCH` for each client and event, also at a return. The fourth release [loses those too](../bugs/guard-on-another-connection.md), but now one node's event affects all of these clients |
| After a rolling upgrade, before the finalization | The topologies of the fourth release |
| `upgrade finalize` at a client address | [A regression](../bugs/cart-is-reordered-at-shard-addresses.md): the master changes, and an open `WATCH` is lost |
| `upgrade finalize` at a shard address | At most one lost `WATCH` for each client, as its several masters become one |
| ioredis 4.28.5 and 5.4.1, and iovalkey, with a varying source address | One master, and no lost `WATCH` in 30 transactions each. At a client address of the fourth release, 6 to 8 were lost |
| Raw connections with no handshake, `HELLO`, another connection name or one of four library names | The same masters as without the commit |

Those three older libraries send no library name by default, so the commit also puts all their cluster clients on one node of a site.
Their other connections send no handshake. So at a shard address they are shown one master and still get `-CROSSSLOT` for an `MGET` of two slots.

**Not tested.** Slot moves, added nodes, nodes without a shard address, the load on the one master, and the real go-redis, node-redis and redis-py without their names.
