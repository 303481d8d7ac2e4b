# Package node is only assembly

**Problem.** `node` had about 6,800 lines outside its tests. Every feature was a method of one struct, so any could use the state of any other, and the tree did not show them.

**Options.**

| Option | Result |
| --- | --- |
| One interface of the node for all features | Rejected. It is the same struct under another name |
| An interface in each feature | Rejected. Each would have one implementation, and most would repeat the view's ten getters. The typed calls are generic functions, which no interface can list |
| A struct of concrete dependencies in each feature | Chosen. Go's ban on import cycles then orders the features |

**Method.** A script over the type checker moved each group of files. It exported only what the remaining code used, built `Dependencies` from the fields and methods that the moved code used, and rewrote the mutations.
So the structs are measured. The smallest has one field. `agreement` has 13 and `replicaset` 12, because a new membership reconfigures every part.

**Cycles.** Four remain, each as a callback that `node` supplies:

- The data directory asks other nodes for redundancy before it gives up a file, and calls need the membership from that directory.
- A frame with a newer version makes the replica set ask the agreement, which starts and stops replicas.
- A ballot that completes an earlier step repeats its drain, which belongs to the reconfiguration.
- The client server probes its site through the slot hints, which publish its layout.

The last three must be closures. A method value would bind the nil pointer of a feature that does not exist yet.

**What stays.** Listeners, the order of start and drain, the clock's files, and the adapter for `admin/report`. So do the tests that need several features in one process.
Call names, JSON fields and files are unchanged, and background tasks start in the same order.
