# A node that was to be removed could not restart

**Found by** a model that tested leads in the operator's tools.

**Symptom.** The manual said to copy the new file to all nodes. Two nodes that a shrink was about to remove then crashed, and exited at each start. Their partition had no majority.

**Cause.** A node's data directory and listen addresses were only in its own entry, so a file without that entry could not start it.

**Rejected.** The first change only told the operator to leave those nodes the earlier file, which does not help a runbook that follows the released manual.
A copy of the entry in the runtime directory would be gone after a reboot, when it matters most.

**Fix.** A node stores its entry in its data directory. If the file lacks it, `serve` and `check --node`, which the systemd unit runs first, search the siblings of the listed data directories,
and those paths with the node's name in place of the listed one. The entry has its own path, so a copied directory does not match. Two matches are an error. The file is validated again with the entry.

A directory that is unrelated to every listed one needs a pointer, at a durable, writable path that no file names. The systemd unit has one for each node, `$STATE_DIRECTORY`.
Each start copies the entry there, and the search includes that directory and the one that the copy names.

**What remains.** Without that variable, such a node still needs the earlier file. The configuration's directory may be read-only, the home directory absent,
and one path for a whole machine would confuse clusters that share their names. `TestRemovedNodeFindsUnrelatedDataDirectory` is expected to fail.

**Cost.** One small synced file at the first start, and when the entry changes. The copy is written at each start.

**Tests.** `cli.TestRemovedNodeRestartsWithNewFile`, `datadir.TestNodeOfReplacedSiteFindsItsStoredEntry`, `TestRemovedNodeFindsAnyDataDirectoryThroughItsStateDirectory` and `TestStoredEntryMustBeUniqueAndValid`.
