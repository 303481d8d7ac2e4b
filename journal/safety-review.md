# Safety review of handover, membership, transfers and the new fast paths

A model that wrote none of this code read the changes since c89c766, and looked for counterexamples: a crash between
two steps, delayed messages, a stale node, two drivers, a restart from a snapshot. All tests passed before the review.
The three worst findings lie between two components, each of which was right by its own comments.

## Fixed

| Finding | Effect | Evidence before the fix | Fix |
| --- | --- | --- | --- |
| A node of a lost cluster returns after `init` and restore. Its membership version is higher. | Every new node adopts it and **deletes its stores**. Its slot hints would win too. | `TestNodeOfEarlierFoundingChangesNothing`: both healthy sites deleted the only partition. | A random founding ID, which every call carries. |
| The partition appended refund counters in the spare capacity of `Keys`, and the replica sorted them in place. | The router's copy had the counter instead of the client's key. After a slot moved, it proposed the write **without its key**, so replicas could diverge. | `TestStartOperationDoesNotModifyKeysOfCaller`: 5 of 8 keys. The divergence was derived, not run. | Append to a copy. |
| A store was deleted under an open snapshot of a backup, comparison or transfer. | The reader missed a table, and **the node stopped** as damaged. | A scan after `deleteStore` failed with 3 and with 70 flushes. | Delete once the store is unlocked; retry every 5 s. |
| A salvage counted a fenced slot for neither partition. | It refused, or took up to 256 slots from an older backup. | Reading. | The markers say which partition has a whole copy. |
| A move's drain outlived a step that failed. | The replica stayed out until a restart. | Reading; the docs advised that restart. | The drain expires after 30 s. |
| An incarnation that is named a second time used its first admission. | It could vote before its store covered its replacement's epochs. | `TestRule6ReturningIncarnationCoversNoEpochOfItsReplacement`. | Use the last unbroken run of epochs. |
| With old hints, `DBSIZE` asks a destination for the moved slots alone. | It scanned all its other keys on the loop. | 19,692 rows for an answer of 308. | Scan the smaller side. |

The founding ID is drawn by one fixed node, because two concurrent `init` requests would otherwise split the cluster
for good. Assigning it with the first agreed change would be too late: the new cluster is at risk at version 1.

## Open

These come from reading, and none was reproduced.

- Only calls carry the founding ID. An empty node adopts the founding that it hears of first. A router that finds no serving
  replica can send a command to a node of the lost cluster, whose refusal carries higher slot versions. Those hints spread, and
  last until all nodes are stopped together. A check in the transport would close the second gap.
- If a move is undone at once while a snapshot of the old replica is open, the store is still locked. The node stops, and a
  restart repairs that.
- A step that only a minority accepted can be chosen much later, without a new check of redundancy.
- Handover steps pass through admission, so a sustained overload can keep a fenced batch paused.
- An import drops an expired entry, so an earlier entry of the same key wins.

## Found sound

| Area | What was checked |
| --- | --- |
| Handover | Two movers with overlapping batches; a late step 0; a late deletion after a slot returns; abandoning and planning again; adoption always in a later epoch than the import; a snapshot installed in between; sweeps; the ordering of tokens and horizons. |
| Reads | Barriers at a restarted or replaced source; a destination before its import; stale reads; `DBSIZE` and `SCAN` claims. |
| Router | Holds with refused, unknown and overtaken operations; split reads; unknown and retired owners. |
| Membership | Two drivers; a stale driver; the fence; a crash between storing a version, dropping records and deleting a store; closing against a planned departure. |
| Transfers | A backup while slots move; repeated chunks; resumed jobs; the order of refunds and counters. |
| Archive | No caller changes a copy; late votes reach the header; a census, a resend and the log read copies; discarding across chunks; the borrowed buffer. |
| Standby, dormancy, admission | They change only the live sites, timeouts and refusals. Admission keeps order and returns each cost once. |
| Fibers, store | Lost wake-ups, descriptor reuse, the order of submissions with several workers; closing during a paced compaction; lookahead only prefetches. |

The race detector reported nothing in the tests of `fiber`, `router`, `server`, `store`, `machine`, `partition`, `rowtable` and
`transport`, or in the nodes of 12 cluster tests of handover, membership, rolling restart and transfers. The number of workers
in those nodes was not recorded.
