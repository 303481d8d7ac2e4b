# A snapshot's receiver loses its log when it becomes ready

**Found** by a model that tested the core, with the simulator's seeds 93800191 and 531400576. It was not seen on real processes.

**Symptom.** A site installed one snapshot after another, [in spite of the earlier fix](repair-repeats-snapshots.md).

**Cause.** A site can report that it is ready directly after its installation. Its peers then returned from `MaxRetainedBytes` to the ordinary bound,
which their log already exceeded, and discarded what the site had yet to read. On real nodes the two bounds differ only with little memory.

**Fix.** The larger bound applies until the site is ready and the log fits the ordinary one. Both seeds pass, as do 0 to 2,499.

**Cost.** A small node can keep up to `MaxRetainedBytes` for longer.

**Test.** `replica.TestReadinessOfASnapshotReceiverDiscardsNoLog`.
