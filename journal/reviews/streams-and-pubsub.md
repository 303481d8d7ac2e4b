# Review of streams, pub/sub and keyspace notifications

## Finds

**A notification could be missed silently just after `CONFIG SET`.** It has since been [fixed](../bugs/notification-missed-after-config-set.md). A node filtered events by the latest setting that it had received, and the setting conflicts with no write.
With three sites of two nodes, I paused one node at the subscriber's site, enabled notifications at another site, and then wrote a key of each partition. The subscriber stayed connected and got one event of the two.
It got both without the pause, and with the roles of the two nodes exchanged.

| Possible fix | Drawback |
| --- | --- |
| Disconnect if the new flags select an event that the node has dropped | It also disconnects everyone who subscribes first and enables notifications later |
| Read the setting before dropping an event | A round trip delays the feed whenever a pattern matches a disabled class |
| Order the setting before later writes in every partition's feed | Correct, but it needs a new operation on all partitions |

`FuzzRedisStreamInfo` executed 2,960 to 11,918 inputs in each of three runs of 12 s. An earlier run had only 10, which I could not reproduce.

## Histories

Real processes had two nodes a site. 48 writers sent holds, `MULTI` and scripts under tokens to random nodes, half of them on two hash tags. Each had `XADD`, `PUBLISH` and an expiring key, and a quarter were repeated after their reply.
Blocking `XREAD` and `XREADGROUP` consumers changed node at each call. Subscribers used RESP2 and RESP3.

The checker compared replies, deliveries, messages, notifications, expiries and refunds with the final streams. It reported a removed notification, a repeated message and a removed entry in each corrupted copy of a history.

| Sites | Faults | Transactions | Violations |
| --- | --- | --- | --- |
| 5 | Drain, two kills, pause, partition, wiped disk | 7,799 | 0 |
| 3 | Growth to three nodes a site with a drain; shrinking with a kill | 21,330 | 0 |
| 3, with the race detector | Drain, kill, and a partition without a majority for 3 s | 3,513 | 0 |

## Latency of one stream

The machine was shared, with a load average of 30 to 70. The generator was open-loop, with two connections a site, and ran on the nodes' cores. No run is steady-state.

| Sites; cores | `XADD` a second | Duration | Mean; p99 in ms | Stolen |
| --- | --- | --- | --- | --- |
| 7; 5 | 30,000, none refused | 15 s | 161; 216 | 0.2% |
| 3; 5 | 30,000 with `MAXLEN ~ 100000`, two runs | 10 s | 111; 143 and 110; 128 | 0 |
| 3; 5 | 15,000 with six consumers in a group | 10 s | 129; 188 | 0 |
| 5; 5 | 30,000, three runs | 3 s | 142 to 149; 257 to 274 | Up to 0.5% |
| 5; 5 | The same, alternating, with an `InitialCreditCount` of 2,048 | 3 s | 139 to 141; 201 to 210 | Up to 1% |
| 5; 3 | 30,000, two runs | 8 s | 144; 224 and 142; 213 | Up to 1.4% |
| 5; 3 | 30,000, none refused | 3 s | 218; 572 | 9.6% |
| 5; 3 | 30,000 on 24 connections a site, 4% refused | 3 s | 560; 1,139 | 0 |
| 5; 3 | 30,000 beside three busy loops, 3% refused | 6 s | 616; 1,307 | 0.9% |

Trimming and consumer groups did not reproduce the p99 of 400 to 680 ms. Two other things lengthen the tail:

- A new connection has [64 credits](../design/measured-costs.md), so the rest of its first round trip's commands take two. That sets the p99 of a short run. `SET` needs no credit, and has no such start. I kept the limit, which protects replicas from costly commands.
- Three cores leave little slack for five sites, so stolen time or another process builds a queue.

That these explain the earlier runs is an inference. Five runs of the earlier binary had 19 to 35% stolen and refused 12 to 45%, so they show nothing about it.

## Other checks

- The recipes of both pages ran as written.
- 12,280 mutated commands, also under `ONCE` and in scripts, crashed no node and showed no race. Eight fuzzers ran for 12 s each without a failure.
- Three subscribers that did not read were disconnected, and a fourth on another channel was not. The slowest `PING` meanwhile took 20 ms.
- Each subscriber gets its own copy of a message. Four messages of 1 MB to 500 subscribers delayed a `PING` at that node by 0.27 to 0.55 s, and by 0.66 to 0.90 s in Redis 8.8.
- Matching is quadratic in the worst case. With 100 patterns of 2,000 `?` each, a `PUBLISH` on a channel of 4 KiB got `-OVERLOADED` after 6 s. The slowest `PING` took 74 ms.

## Not checked

TLS and roles, shard channels and `XAUTOCLAIM` under faults, power loss, and the changes to tests that existed before these features.
