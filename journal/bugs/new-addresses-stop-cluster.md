# `reconfigure` with wrong addresses stopped every site

**Found by** a model that tested `init`, `reconfigure` and draining.

**Symptom.** The file gave all nodes peer addresses at which they did not listen. They closed their links, and the old file could not undo that without a majority.

**Cause.** One step applied every address unchecked.

**Fix.** A node's addresses change only once it answers at its new peer address. The step's own calls use that address, so the node also votes. The other steps go first, and
the command then waits for each remaining node by name. A first version only probed the address, and then could not collect that node's vote on three sites.

**Cost.** The peer address of a node that is down cannot be changed ahead of its start.

**Test.** `nodesim.TestPeerAddressChangesOnlyWhenItsNodeAnswersThere`.
