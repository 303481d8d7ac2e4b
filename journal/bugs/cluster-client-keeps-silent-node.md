# Cluster clients stay with a silent node

Open. **Found** by a model that tested the clients, at c147650.

**Symptom.** With its master paused, no transaction of an ioredis, node-redis or redis-py cluster client committed for the whole pause, 40 to 88 s. The site's other nodes had dropped that master from the topology within 2 s.
go-redis left after 31 to 36 s. All of them recover from a kill.

**Cause.** These libraries reload the topology only after a connection error, and the kernel keeps a paused node's connections open. No running node receives a request to which it could reply.

**Tried.** `socketTimeout` works for ioredis, and `socket_timeout` for redis-py outside transactions. The manual now lists both. ioredis's `commandTimeout` does not help, and node-redis's `socketTimeout` closes the client for good.

**Tests.** `clients.TestClusterClientLeavesSilentMasterWithSocketTimeout` passes, and `TestClusterClientLeavesSilentMasterWithDefaultSettings` is expected to fail.

**Since then.** This is a [documented limit](../../docs/clients.md#limits-of-the-libraries), and the expected failure became `TestClusterClientKeepsSilentMasterWithDefaultSettings`.
