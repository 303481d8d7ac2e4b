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

Only the last two were built.

| Option | Counterexample or cost |
| --- | --- |
| A second address that covers the slots that the node owns | A slot moves between two nodes' answers, or during a `SCAN`. A client that does not know a new node misses its keys for good. |
| The same, and a substitute covers a node that is down | The node returns, and a client that has dropped it misses its keys. |
| One node answers for all, the others 0 | Exact in sums, but a master that shows slots with keys claims to be empty. |
| Always one master | Exact for every client, with no new port. But with n nodes, (n - 1) / n of all commands take a hop. |
| A second address that covers a fixed range; one master whenever those do not add up (a770171, removed in 28715ee) | A port a node, `join_version` in the membership, and the wrong answers below. |
| One master at the client address; the owners at a second address, which refuses both commands (chosen) | The hop is the default. A client avoids it only if it is configured with the second address. |

## Fixed ranges

The invariant of this first design is that an address always covers the same slots, and every topology that is shown covers each slot once. An old
topology then gives the right sum or a connection error. The ranges belong to the site's oldest nodes, which every client knows.
They change only when one of those is removed, and a removed node's shard address gives an error.

The guess was that all cluster clients sum. redis-py and ioredis do not, so the second address would have turned their right
100 into a third. They name themselves in `CLIENT SETINFO`, and are shown one master. So is a site whose configuration has no
shard addresses: a derived port could be closed in a firewall.

### Tagged scans and removals

At first the current owner answered a tagged `SCAN`, and for go-redis the former owners too. A former owner forgot its slots at a
restart, and other libraries missed a slot that moved between their first pages at its two nodes. Storing the former slots would
have fixed only the first case. Answering at every node always would repeat keys in a cluster that has never changed. Now a node
returns nothing only if the slot has its first version at another node, under the founding membership. node-redis, which asks every
master, gets the fixed ranges and so no duplicate.

A sum or a `SCAN` that spanned a removal could mix two divisions. Ranges that never change would leave a site with one master for
good after one removal. Instead a connection records its range, and its first read after a change fails. So does a cursor outside the range.

### Counterexamples that ended it

- go-redis's `ForEachMaster` with a tagged pattern is indistinguishable from its `Scan`. After a change it repeats keys, which Redis's `SCAN` allows.
- After the first `slots rebalance` of a cluster that was never reconfigured, a client can learn a slot's new master before that node's
  own hints show it. A tagged `SCAN` there is empty until they do.
- A node-redis program that sends a tagged `SCAN` to the slot's master by itself gets that node's fixed range.
- Nodes learn a membership at slightly different times, and a server does not know which commands form one sum. A new connection, or a
  node that has not learned the removal, still cannot detect two divisions.
- A go-redis loop that passes the cursor back by hand reaches one master, as with Redis.

`TestEachKeyIsCountedOnce` on that design, with 25 tagged keys: node-redis at one master returned 0, `ForEachMaster` returned 75 and 100
while a node was added or removed, and the cursor loop got an error on a healthy cluster. Its one run did not hit the second and fourth cases, which are races.

## One master, or an error

The first and third counterexamples cannot both be fixed while several masters answer. The same tagged `SCAN` reaches a node either alone or as one of a
loop over all masters. If the node owned the slot in some old topology, the first case needs the keys and the second needs none. Giving one master the whole
count and the others 0 makes sums exact, but has this problem too.

So an address has one meaning for good. A client address covers every key, and appears only as the sole master or its replica. A shard address
refuses both commands, and appears only beside other shard addresses. No reply depends on the membership, the slot hints or the library's name. The range
reads, `join_version` and the connection's recorded range are deleted.

The cost of the hop, as cluster CPU seconds for 1,000 writes: `onetrip local --nodes-per-site 3`, and `bench --workload workloads/onsale.json --scale 0.01
--duration 12s --warmup 3s`, alternately. The machine's load average was about 80 on 32 cores, and the noise exceeds the difference. The cost at full load is not measured.

| Routing | Three runs |
| --- | --- |
| To the owner | 2.90, 3.25, 3.24 |
| `--spread-randomly`, so two thirds take the hop | 3.22, 3.80, 2.63 |

### Counterexamples

- One client process at a client address sends everything to one node.
- node-redis ignores replicas by default. If its master fails, it has only its configured addresses, and a scan that spans the change gets an error.
- With `useReplicas`, node-redis can continue a scan at a former master and then scan the new one, which repeats keys. Both node-redis cases are from its source.
