# A repeated `init` turned a lost partition into an empty one

**Found by** a model that tested `init`, `reconfigure` and draining.

**Symptom.** One partition's nodes started on empty directories while the other partition served. `init` exited 0, a sold seat read as
absent, and it was sold again. With all nodes but one emptied, `init` exited 0 too, and half of the slots never served.

**Cause.** `init` founded every partition whose replicas were empty, so that an interrupted run could resume. Nothing told a partition
that had never existed from one that had lost its disks.

**Fix.** The first membership records the incarnation of every replica, its *founders*, before any partition can be founded. A partition gets slots
only if all its replicas are empty and a majority of them are founders. An acknowledged write is on a majority, so there was none. `init` also waits until
every partition serves.

A record that `init` has completed was rejected on paper. Partitions acknowledge writes before it could be written, so an interruption between
the two would leave the bug.

**Cost.** An interrupted `init` cannot resume after most disks of an unfounded partition were emptied, or after an upgrade from a release without founders.
All nodes are then emptied first.

**Tests.** `TestInitRefusesLostPartition`, `TestInitNamesNodeOfLostCluster` and `TestInterruptedInitResumesAfterRebootsAndDiskLoss` in `internal/nodesim`.
