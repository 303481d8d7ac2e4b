# A topology reload made ioredis run `EXEC` without its `WATCH`

Found at 387382e by a model that tested the clients.

## How it showed

Three ioredis cluster clients reloaded their slots every second from a healthy site of three nodes. Each ran `WATCH`, `GET`, `MULTI`, `DECR`
and `EXEC` on a stock of 1. In a run at f111dd3, 4 of 78 stocks were sold more than once, with no error.

## Cause

The single master of a client address was drawn at random for each connection, and ioredis opens a connection for each reload. It then sent
`EXEC` to another node than `WATCH`. A node cannot tell that from a transaction that never had one.

Two more inputs made an unchanged site look different from one node to the next. At a shard address, each node named itself for the slots of a
node that is down. And a node showed a dead neighbour as serving if it had never seen it serve, or reached it by a link that opens on demand.

## Fix

The master follows from the client's IP address, by rendezvous hashing over the serving nodes. The substitute is the first master. A stable
choice must not name a dead node, since a client no longer escapes by chance. So an unreachable node is never shown, and a request for the
topology opens the site's on-demand links for 10 s.

One master for all clients would also cover a client whose source address varies. It was not built: it would put a site's whole load on one node. It was later [built for ioredis alone](varying-source-address-loses-watch.md).

## Cost

All cluster clients of one host use one node, unless they use shard addresses. In a site of more than 16 nodes, clients that
reload the topology keep the links inside the site open.

## What remains

When a node does fail, drain or return, or a slot moves between shard addresses, ioredis still sends `EXEC` to the new master. See
[guard-on-another-connection.md](guard-on-another-connection.md).

## Tests

`server.TestEachConnectionOfAClientIsShownOneTopology`, `TestEveryNodeShowsOneTopologyAndAFailureMovesOnlyItsClients`, and
`router.TestDeadNodeIsInterruptedForRouterThatNeverSawItServe`. One case of `TestEverySlotIsShownOnOneServingNode` expected the answering node as
the substitute, and now expects the first.
