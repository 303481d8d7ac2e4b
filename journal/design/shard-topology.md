# Shard addresses that show the owners

## Problem

Every cluster client with a handshake was shown one master. With five nodes a site, four commands in five took a hop, and each connection carried all partitions, so its replies waited for the slowest.
With six of 35 nodes stalled, writes took 1.72 to 1.86 / 6.8 to 8.8 floors that way, and 1.22 to 1.38 / 2.5 to 2.8 at their owners. [At full size](../reviews/write-phases-at-full-size.md) that wait was 103 ms of a write, and the hop 14 ms.
`onetrip bench` sent to the owners, which no library could.

The masters had been hidden because libraries misroute three things: [commands on several slots](../bugs/cart-is-reordered-at-shard-addresses.md), [Onetrip's own commands](../bugs/cluster-client-reorders-once.md), and
[transactions of only those](../bugs/ioredis-exec-misses-watch.md). `shard_topology = "owners"` refuses all three, whatever the handshake, and so can show the masters to all.
It is a setting because released programs may send carts to a shard address. It changes no message between nodes, so it needs no cluster version.

## How a client learns that a slot has moved

The question also arises after each failure: a client that has moved to the substitute must return, or that node keeps a double load.

| Option | Verdict |
| --- | --- |
| Always `-MOVED`, as Redis | Not built. ioredis resends each redirected command by itself, so a new one overtakes those still in flight to the old master. Its `pipeline()` gives a partial `-MOVED` to the program. A resize has about 20 batches, each of which would do that |
| Never `-MOVED` | Safe. But redis-py, node-redis and phpredis have no periodic reload, and would keep the hop for good. [phpredis would split a `MULTI`](../bugs/phpredis-cluster-splits-multi.md) whenever a connection breaks |
| Close an idle connection with an old topology | Not built. Libraries reconnect without a reload, and resend whatever was sent meanwhile |
| `-MOVED` for a command that is alone at that moment | Not built. A multiplexing client's connection is idle between bursts, and the first command of a burst often arrives alone |
| `-MOVED` only on a connection that has never pipelined (chosen) | A sequential client has no order to lose. A multiplexing one overlaps two commands within its first round trips, since those take 100 ms |

A node cannot prove that a connection is sequential. So a slot that got `-MOVED` keeps getting it on that connection, and what was already sent is resent in order. That leaves the hazard of Redis Cluster, for a multiplexing client that has never overlapped two commands.

Clients that pipeline learn from their periodic reload. go-redis and redis-py route a whole pipeline by one topology, so that reorders nothing. A multiplexing client can reorder two calls that straddle its reload, and [no node can prevent that](../bugs/cluster-client-reorders-once.md).
The window is the hop's duration. ioredis with `slotsRefreshInterval: 1000` sent 68,736 unawaited `RPUSH`es to 32 keys, 20 ms apart, through a resize from two to three nodes: no error and no inversion. Without the setting, likewise.

**Redirect loops.** A node learns of its own slots within 100 ms, so the old master may redirect to the new one while that still redirects back. go-redis follows three redirects without a pause.
A node therefore sends no `-MOVED` for 3 s after it has lost a slot. That timer affects only errors, not order. A time for each slot was considered, but one time also spares clients a reload for each batch of a resize.

**phpredis** sends the rest of a `MULTI` whose connection broke to its first other master, and relies on `-MOVED`. That now works. After a crash, the first other master was the substitute, which must run the command.
So under this setting the substitute is the last master. With one master left, the transaction is still split, as it is within those 3 s and for a slot that has moved to that first master.
A `-MOVED` from the substitute to itself would cover the first case. It was not built: a pooled client resends on another connection, and would be redirected again.

## Results

`TestLibrariesFollowOwnersThroughResizeAndNodeFailure` runs go-redis, ioredis, node-redis, valkey-glide and redis-py, the last with and without pipelines. In one run of about 400 rounds each, the resize gave no error and no reordering.
The crash gave each at most two errors, every write ran once, and all had left the dead node after 1.3 s. After both events every library returned to no forwarded command.

`TestHoldLatencyByClient` sent 30,000 holds a second to 600 shows, on ring7 with two nodes a site and an idle 32-core machine, with `GOGC=400` for the clients. All clients ran in one process, one kind after another, for 15 s each, of which the first 5 s are not counted.
No hold failed, and no operation was forwarded. Three runs at 54d3958d, with 1.1%, 1.0% and 0.04% of the time stolen:

| Client | Mean, floors | p99 |
| --- | --- | --- |
| `onetrip bench` | 1.170, 1.159, 1.147 | 1.43, 1.42, 1.40 |
| go-redis `ClusterClient`, `PoolSize: 1024` | 1.152, 1.144, 1.134 | 1.41, 1.40, 1.39 |
| Package `client` | 1.150, 1.151, 1.132 | 1.44, 1.42, 1.38 |
| go-redis's full-duplex autopipeline, `FullDuplexMaxHold` of an hour | 1.240, 1.234, 1.228 | 1.45, 1.43, 1.42 |

- **One connection a master costs 0.09 floors even at the owner.** Its replies wait for the contended holds before them. ioredis and node-redis also have one, but were not timed.
- With the default `FullDuplexMaxHold`, the autopipeline's p99 was 1.9 to 2.0. It drains its connection every 5 s.
- The first attempt, at f439be7f, started at the full rate with empty pools, and skipped 3 s. go-redis with `PoolSize: 2048` exhausted the process's 20,000 descriptors. Package `client`, which ran next, took 1.12 / 1.37, 1.20 / 3.15 and 1.23 / 2.95, beside the benchmark's 1.12 / 1.37.
  The rate now rises over the first 3.75 s. So a step onto cold pools is a weak point of a connection for each call. Its cause was not isolated.

## The benchmark

`--routing topology` loads what go-redis is shown, and reloads it each second. Its connections start with two pipelined requests, so that they are forwarded and need no code for `-MOVED`.
Carts have connections of their own, at random client addresses. `--routing direct` is the earlier routing, which comparisons with release 0.5.0 need. It is also the zero value of `bench.Options`, so the fault tests keep their traffic.

## Hash tags

`slots top` counts the samples that the hottest keys already take, by tag, in ten maps of one second each. The table of hot keys was not reused: it elects one key for each entry, and decays, where the command promises the last 10 s.
Its test found that a write on several partitions counted as a read, also among the hottest keys, because a subtransaction's program drops the instructions with foreign keys.

## What remains

- `slots pin` and `unpin` are not built. They need a pin table in the membership, which `rebalance` treats as fixed, and the faster resize.
- node-redis has no public reload, so a busy client keeps its hop until it is created again. A hint in a RESP3 push, such as `SMIGRATED`, might reach it and go-redis without `-MOVED`.
- A node's hints for other partitions can be 10 s old, and `CLUSTER SLOTS` shows those. The migrator could tell the site's nodes of each finished batch.
- At a client address, replies still wait for the slowest partition of their connection. RESP has no other order, so only short admission queues or several connections help.
