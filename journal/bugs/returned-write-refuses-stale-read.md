# A stale read was refused behind a returned write

Found by a model that tested the [rerouting of returned requests](excluded-replica-keeps-requests.md). At a site that had been cut off for 0.8 s,
up to three of ten `STALEGET`s that were pipelined behind a `SET` got `-NOQUORUM`.

The returned write waited for a serving replica until it was too late to start. The commands behind it expired with it.

While no replica serves, the router now refuses the returned requests ahead of a stale read 400 ms before that read would expire. Refusing them at once
would fail such a connection's writes in every short failover. The cost is that those writes wait 1.5 s for a replica instead of 1.9 s.

Test: `router.TestStaleReadBehindReturnedWriteRunsIfNoReplicaServes`.
