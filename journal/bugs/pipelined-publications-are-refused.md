# Pipelined transactions that only publish are refused

Open. Script `keyless_publications_are_refused`. **Found** by a model that reviewed [the fix of row W6](message-is-overtaken.md).

**Symptom.** On an idle cluster, one connection pipelined 3,000 transactions that each published on two channels in two partitions. About 2,280 got `-OVERLOADED`,
although a pipeline is promised to be slowed without errors. 05be01f4 refused none, but as many of a transaction that sets two keys.

**Cause.** The order of the channels needs such a transaction to run across their partitions, where the pieces on one key execute one for each exchange of inputs.
By reading, the connection limits itself to `InitialPieceWindow` of them, but the replica narrows its window to 32 once the key's queue is 100 ms behind.
The simulator agrees: with 0.1 ms between the nodes of a site it refuses none, and with 0.5 ms about 2,250.

**Remedy.** Give the channels one hash tag. Then none is refused.

**Test.** `nodesim.TestPipelineOfPublicationsInTwoPartitionsGetsNoError` is expected to fail.
