# Pipelined transactions that only publish are refused

Script `keyless_publications_are_refused`. **Found** by a model that reviewed [the fix of row W6](message-is-overtaken.md).

**Symptom.** On an idle cluster, one connection pipelined 3,000 transactions that each published on two channels in two partitions. About 2,280 got `-OVERLOADED`,
although a pipeline is promised to be slowed without errors. 05be01f4 refused none, but as many of a transaction that sets two keys.

**Cause.** The order of the channels needs such a transaction to run across their partitions, where the pieces on one key execute one for each exchange of inputs.
By reading, the connection limits itself to `InitialPieceWindow` of them, but the replica narrows its window to 32 once the key's queue is 100 ms behind.
The simulator agrees: with 0.1 ms between the nodes of a site it refuses none, and with 0.5 ms about 2,250.

**Fix.** A connection has a window for such transactions that stays below the replica's: 24, plus three quarters of those that were answered within about its lowest latency and 100 ms.
The excess waits in the connection. A fixed limit of 32 would have allowed only about 200 a second. With all of the answered ones, one or two of 3,000 were refused at a round trip of 600 ms.

A model that reviewed the fix found that it missed `SPUBLISH`, whose channel is a key from the start: about 2,500 of 3,000 were still refused. It now counts too.
On starved processors the same reviewer saw 1% to 6% refused with `PUBLISH`.

**Cost.** A burst of them starts slowly: in the simulator 3,000 take 2 s at a round trip of 150 ms, and the commands behind it on its connection wait with it. That includes channels that are idle, or in one partition. Channels with one hash tag are not affected.
Several connections on the same channels still share the capacity of a hot key, and their excess is refused.

**Tests.** `nodesim.TestPipelineOfPublicationsInTwoPartitionsGetsNoError`, `TestPipelineOfShardPublicationsInTwoPartitionsGetsNoError` and `TestPipelineOfPublicationsOnLongLinksGetsNoError`.
