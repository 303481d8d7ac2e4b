# `redis-cli --cluster info` reported 499 keys of 300

Found at 387382e by a model that tested the clients.

redis-cli keeps its first connection for the node that is flagged `myself`. That was a client address, which counts every slot, and the other masters added their ranges.

Since f111dd3 a client address is [the only master](../design/cluster-key-counts.md#one-master-or-an-error) of its topology, and a shard address refuses `DBSIZE` and `SCAN`.
No count depends on the membership or the slot table, which also removes the wrong counts across a node removal and after a slot move.

`clients.TestRedisCLIClusterInfoCountsEachKeyOnce` checks redis-cli, and `TestEachKeyIsCountedOnce` the libraries.
