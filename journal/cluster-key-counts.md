# DBSIZE and SCAN through cluster clients

## Problem

Every node answered for the whole cluster, and was shown as a master. With three nodes a site and 100 keys, go-redis's cluster
client returned 300. A node cannot tell a cluster client's connection from a plain one.

From the libraries' source:

| Library | `DBSIZE` | `SCAN` |
| --- | --- | --- |
| go-redis 9.24 | Sum of the masters | Every master; with a hash tag in the pattern, only that slot's, in a topology of up to 60 s ago |
| node-redis 6.4 | Sum of the masters | Every master |
| redis-py 7.4 | One default node | Every master |
| ioredis 6.2 | One node | One node; applications iterate over `nodes("master")` |

Onetrip sends no `MOVED`, so a client can keep an old topology for as long as its connections work.

## Options

None of the rejected ones was built.

| Option | Counterexample or cost |
| --- | --- |
| A second address that covers the slots that the node owns | A slot moves between two nodes' answers, or during a `SCAN`. A client that does not know a new node misses its keys for good. |
| The same, and a substitute covers a node that is down | The node returns, and a client that has dropped it misses its keys. |
| One node answers for all, the others 0 | Exact in sums, but a master that shows slots with keys claims to be empty. |
| Always one master | Exact for every client, with no new port. But with n nodes, (n - 1) / n of all commands take a hop. |
| A second address that covers a fixed range; one master whenever those do not add up (chosen) | A port a node, and `join_version` in the membership. |

The invariant is that an address always covers the same slots, and every topology that is shown covers each slot once. An old
topology then gives the right sum or a connection error. The ranges belong to the site's oldest nodes, which every client knows.
They change only when one of those is removed, and a removed node's shard address gives an error.

The guess was that all cluster clients sum. redis-py and ioredis do not, so the second address would have turned their right
100 into a third. They name themselves in `CLIENT SETINFO`, and are shown one master. So is a site whose configuration has no
shard addresses: a derived port could be closed in a firewall.

`join_version` and the shard address are optional JSON fields whose absence has the old meaning, so the membership file keeps its
version.

## Tagged scans and removals

At first the current owner answered a tagged `SCAN`, and for go-redis the former owners too. A former owner forgot its slots at a
restart, and other libraries missed a slot that moved between their first pages at its two nodes. Storing the former slots would
have fixed only the first case. Answering at every node always would repeat keys in a cluster that has never changed. Now a node
returns nothing only if the slot has its first version at another node, under the founding membership. node-redis, which asks every
master, gets the fixed ranges and so no duplicate.

A sum or a `SCAN` that spanned a removal could mix two divisions. Ranges that never change would leave a site with one master for
good after one removal. Instead a connection records its range, and its first read after a change fails. So does a cursor outside the range.

## Counterexamples to the design

- go-redis's `ForEachMaster` with a tagged pattern is indistinguishable from its `Scan`. After a change it repeats keys, which Redis's `SCAN` allows.
- After the first `slots rebalance` of a cluster that was never reconfigured, a client can learn a slot's new master before that node's
  own hints show it. A tagged `SCAN` there is empty until they do.
- A node-redis program that sends a tagged `SCAN` to the slot's master by itself gets that node's fixed range.
- Nodes learn a membership at slightly different times, and a server does not know which commands form one sum. A new connection, or a
  node that has not learned the removal, still cannot detect two divisions.
- A go-redis loop that passes the cursor back by hand reaches one master, as with Redis.
