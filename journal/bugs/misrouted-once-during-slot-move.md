# A slot move let a misrouted `ONCE` lose its order

A [review](../reviews/clients-and-onetrip-exec.md) left this open: for two minutes after a move, the previous owner accepted a bare `ONCE` from every connection.

**Reproduction.** Three sites went from two nodes to three in 20 s. valkey-glide pipelined `ONCE token SET key held` and `SET key sold`. Two clients that reconnected for each
pipeline left 3,192 of 60,400 keys `held`. One that stayed connected left none.

**Cause.** The rule asked whether a correct client could have chosen this node. During a move that holds for two nodes, and a misrouting client sends the key's other commands
to only one of them. So both must refuse it: the previous owner in case its topology is new, and the new owner in case it is old.

## Options

| Option | Result |
| --- | --- |
| Accept only at the previous owner and the shown substitute | That was the rule already |
| `-MOVED` | Not built. The second write runs before the first is resent |
| Show valkey-glide one master | Not built. Its users of `onetrip_exec` would take the hop, and need the client addresses |
| Refuse valkey-glide on every moved slot, by its name | Built first: 0 of 91,600 keys reordered. By reasoning it fails its correctly routed commands, and misses the time before a node knows of the move |
| Refuse its `ONCE` at every master if the token has another slot than the key | Chosen. It needs no timer and no knowledge of the move. All 95,400 were refused |
| After a connection's first refusal, refuse a moved slot at both owners | Chosen for all other clients |
| After its first refusal, refuse every bare command | Not built. A plain client would lose the node's own slots after one mistake |
| Share a refusal among the connections of a host | Not built. One program would make a move fail another's commands |

I had assumed, as the docs did, that valkey-glide picks a random node. It routes by the first argument: with the key as the token's hash tag, 34,000 of 34,000 were accepted.

## A move also failed correct clients

That control, with a reconnect for each pipeline, got 27 refusals in 63,500 commands before any change. My rule for both owners multiplied each of them.
Polling the local replicas before a refusal did not help: 232 in 64,600. The refused slots followed the progress of the move, which suggests that the previous owner shows it first.
Now a node fetches the slot table of the slot's master before a connection's first refusal, and 0 of 126,100 were refused. node-redis with the key as `firstKey` had 0 errors in 34,650.
A command on an owned slot does not reach that code. Each figure is from one or two runs.

## What cannot be told from a legal history

Take a connection without a known library name and without a refusal. It sends `ONCE t SET k v` to the previous owner of `k`, its new owner, or its shown substitute.

- In one history, the client routes by key with a topology that names this node. A move or an outage must not fail it.
- In the other, it routes by token, and has sent another write of `k` to another node.

This node receives the same bytes in both. The other write is legal too, from an independent client on the same host, and no request names its pipeline or its topology.
So any rule that refuses the second history fails the first. Such a program gets errors whenever the topology is stable, and `onetrip_exec` has no such case.

## Other limits, by reasoning

A connection that has had a refusal is still accepted by a previous owner that does not know of the move yet, and by the new owner if it was opened two minutes after the
move with a topology from before it. A correct client that was refused for an outdated topology gets errors on that connection for slots that move later.

**Tests.** `TestMovedSlotIsRefusedOnlyToMisroutingConnections`, `TestNewOwnerRefusesMisroutingConnectionThatMayPredateTheMove` and `TestNewOwnerLearnsOfMoveBeforeItRefuses`.
`TestClusterPipelineKeepsOrderOfOnceWithoutLibraryName` met the indistinguishable case if a node stalled before the first refusal. Its client now has a fixed topology and
one refusal on each connection before the same 100 pipelines, which have the same assertions and no retry. The server's tests check a connection's first refusal.
