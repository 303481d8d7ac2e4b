# A salvage could not read the store of a node that was being replaced

**Found by** a model that tested the operator's tools.

**Symptom.** On three sites, two lost their disks while the third site's replica moved. `backup --salvage` found no replica, although the old node ran with an intact store. Undoing the move needs a majority, so no command reached that data.

**Cause.** A salvage asked only the nodes that the placement names, and read only running replicas. A store alone does not say which slots it owns: that is in the log, which moves to the new node.

**Fix.** A node writes the ownership into the store's directory when it sets the log aside. A salvage also asks every node of the moving site, which opens such a store for one snapshot. A store that is marked for wrong rows is not read.

**Limits and cost.** The salvage has the store's last checkpoint, whose time it prints, and not the rest of the log. The snapshot locks the store until 10 s after its last read, which delays an undo of the move.
A move that an earlier release stopped has no such file.

**Tests.** `nodesim.TestSalvageReadsStoreOfMovingReplica` and `TestMoveIsUndoneAfterSalvageOfItsStore`.
