# `redis-cli --stat` shows no keys

**Found by** a model that tested the clients.

**Symptom.** With 20,000 keys, `redis-cli --stat` shows 0, and large negative numbers for the memory and the requests. `DBSIZE` is right.

**Cause.** `INFO` has no `keyspace` section, which is a documented difference. Redis omits an empty database from that section, so redis-cli reads the absence as zero.

**Options.**

| Option | Result |
| --- | --- |
| Run `DBSIZE` | Not built. ioredis sends `INFO` on every connection, so one unavailable partition would keep such clients from connecting |
| Count the node's own replicas | Not built. It is wrong in a site of several nodes |
| One total for each node | Not built. A replica that moves would count twice, or not at all |
| One count for each partition, in the router's heartbeats inside a site | Chosen. `INFO` waits for nothing, and a replica that stops serving keeps its last count |

A link that carries requests sends no separate heartbeats, so the counts go into the first message after each tick. Every other message grows by one byte.
Links between sites carry no counts: those would grow with the number of partitions, and would matter only while a replica of this site is down.

`INFO` also got the four other fields that `--stat` reads. No replica counts its keys with a deadline, since that needs a new field in the store's header. `expires` is therefore 0.

**Tests.** `clients.TestInfoCountsKeys` now has two nodes a site, and waits for the count at every node. `TestKeyCountCoversEachPartitionOfTheSite` and `TestKeyCountArrivesOnABusyLink` cover the router.
