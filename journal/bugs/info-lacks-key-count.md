# `redis-cli --stat` shows no keys

**Found by** a model that tested the clients.

**Symptom.** With 20,000 keys, `redis-cli --stat` shows 0, and large negative numbers for the memory and the requests. `DBSIZE` is right.

**Cause.** `INFO` has no `keyspace` section, which is a documented difference. Redis omits an empty database from that section, so redis-cli reads the absence as zero.

**Open.** No fix was tried. A node answers `INFO` by itself, and ioredis sends it on every connection. The count needs a read of every partition, so one unavailable partition would keep such clients from connecting.
A count of the node's own replicas would be wrong in a site of several nodes.

**Test.** `clients.TestInfoCountsKeys` is expected to fail.
