# Libraries reorder bare commands, or run them unguarded

Rows L6 and W9, scripts `misrouted_once_overwrites_later_write`, `ioredis_exec_runs_without_watch` and `ioredis_prefix_disables_check`. **Found** by a model that tested the documented limits.

**Symptoms.** After a slot move, a `ONCE` that was routed by its token overwrote the later `SET` of its pipeline, and both got `OK`.
After a restart of its node, ioredis sent `EXEC` without its `WATCH`, and the last unit of stock was sold twice. With `keyPrefix`, a false `CHECK` passed, and `ONCE` wrote another key.

**Cause.** A node cannot tell these requests from correct ones. It guessed, from the connection's earlier errors, the age of a topology and the suffixes of keys,
and accepted when in doubt. The tests either avoided the gaps or asserted the wrong results.

**Fix.** The guesses are deleted. In a site of several nodes, a shard address refuses every bare `ONCE`, `RESOLVE`, `ONEXPIRE` and `STALEGET`, except from the three libraries to which it shows one master.
The count is that of the site's members: with the count of serving masters, a substitute would accept a `ONCE` whose pipeline also waits at the stalled owner.
A connection of ioredis is refused `WATCH` and all six of Onetrip's own commands outside `onetrip_exec`. Each error names `onetrip_exec`.

**Cost.** Correct programs that used those forms must change to `onetrip_exec`, which the manual already advised. ioredis with `disableClientInfo` is not recognized.

**Tests.** `server.TestShardAddressRefusesOwnCommandsInEveryTopology` and `TestIoredisIsRefusedWatchAndBareCommands`; `clients.TestClusterPipelineKeepsOrderOfOnceWithoutLibraryName`, now on new connections
and during a stall, `TestIoredisRunsNoTransactionWithoutItsWatch` and `TestIoredisWritesNoKeyWithoutItsPrefix`.
