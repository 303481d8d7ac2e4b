# redis-py's asyncio cluster client does not fail over

**Found by** a model that tested 1845022. It is open.

**Symptom.** With three nodes a site, every pipeline raised `IndexError` after the client's master was killed, until that node returned, in 2 of 2 runs.
387382e has it too. At a7a162a it showed only at client addresses; 1845022 brought it to shard addresses.

**Cause,** by reading. The library keeps the role of a node that it already knows, so it has no master once a replica is shown as the only one.

**Why 1845022 stays.** Without it, writes of one key could run out of order with no fault. No fix was tried. A topology without replicas might help, but would leave a client no other node to ask.

**Test.** `clients.TestRedisPyAsyncioPipelineLeavesDeadMaster`, expected to fail.

**Since then.** This is a [documented limit](../../docs/clients.md#limits-of-the-libraries), and the expected failure became `TestRedisPyAsyncioPipelineCommitsOrRaisesIndexErrorWithDeadMaster`.
