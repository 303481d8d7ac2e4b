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

## Fixed in a second pass

The first pass left the first six rows open, from reading alone. A second model reproduced each one. Every named test was seen to fail
without its fix.

| Finding | Without the fix | Fix |
| --- | --- | --- |
| Only calls carried the founding ID. | `TestEmptyNodeJoinsOnlyTheCurrentFounding`: the new cluster **executed a write** that a node of the lost one forwarded. | Every frame carries the ID, and the transport drops any other. |
| An empty node joined the founding that it heard of first. | The same test: it adopted the lost cluster's. | It polls up to three nodes of each site. The founding needs more sites than are silent or have another. |
| A stop that a minority had accepted was chosen with no new check. | `TestUnfinishedStopIsCompletedOnlyWithRedundancy`: an address change stopped one of a partition's last two replicas, which **drops its log**. | A proposer that inherits a stop repeats the check and the drain. |
| An expired entry of an import was skipped. | `TestFileImport`: the earlier entry and the stored value both survived. | It is written as a deletion, as `SET` with a past `PXAT` is. |
| Handover steps passed through admission, whose limit the commands on fenced slots use up. | `TestHandoverStepBypassesFullAdmissionQueue`: the step got `-OVERLOADED`. | Steps start at once, and count against the clients' limit. |
| An undone move opened a store that a snapshot still locked. | `TestMembershipIsDeferredWhileSnapshotLocksItsStore`: the node stopped. | The node keeps its older membership until the lock is free. |
| A read of several slots was refused whole when one moved, after later commands on the others had run. | The promise check: 29 commands refused in one grow and one shrink, 5 of them writes. | The router sends the read again, split by slot, before a later command on one of its keys. |
| A salvage through a node with no membership used the file's placement. With `--fill-from`, slots of survivors that it missed would come from the older backup. | Reading; the poll above makes such a node likelier. | That node refuses, and the command continues at another. |

Options that were rejected on paper, and not measured:

- **The founding ID in the handshake.** Every connection would have to end at `init`, and a handshake can race with the
  adoption. Eight bytes a frame need no state.
- **A majority of sites for an empty node.** At `init` one node has the founding, and after the loss of most disks a minority has.
- **Ignoring a minority's accepted step** when a majority promised with no vote. Paxos allows it, but one acceptor that lost its
  disk could then fork a chosen membership.
- **Always splitting reads by slot.** 200 pipelined `MGET`s of 500 keys would be 100,000 operations, and overflow admission.
  Delaying the later command instead would cost a round trip for each such pair.

## Open

- Before `init`, a running node of a lost cluster has the only founding, and the empty nodes join it. That cannot be told from a
  cluster that has lost most of its disks. `init` then refuses, and nothing is lost.
- An inherited stop blocks every other change until its partition has the redundancy again. A lost node must then return under
  its old name, on an empty disk if need be.
- A handover step is still refused while the destination's store is backlogged, or its replica has 65,536 unfinished requests.
- Pipelined reads of many slots that share keys are all split, and so reach admission's limit on waiting operations sooner.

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
| Second pass | The salvage's choice of copies; the nearest snapshot source; retained bytes of the archive; refusals of a replica that has left, which reach only requests with no attempt; key closes in a census; a proposal's single candidacy across a snapshot. |
| Fibers, store | Lost wake-ups, descriptor reuse, the order of submissions with several workers; closing during a paced compaction; lookahead only prefetches. |

The race detector reported nothing in the tests of `fiber`, `router`, `server`, `store`, `machine`, `partition`, `rowtable` and
`transport`, or in the nodes of 12 cluster tests of handover, membership, rolling restart and transfers. The number of workers
in those nodes was not recorded.
