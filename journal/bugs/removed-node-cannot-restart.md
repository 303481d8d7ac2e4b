# A node that was to be removed could not restart

**Found by** a model that tested leads in the operator's tools.

**Symptom.** The manual said to copy the new file to all nodes. Two nodes that a shrink was about to remove then crashed, and exited at each start. Their partition had no majority.

**Cause.** A node's data directory and listen addresses were only in its own entry, so a file without that entry could not start it.

**Rejected.** The first change only told the operator to leave those nodes the earlier file, which does not help a runbook that follows the released manual.
A copy of the entry in the runtime directory would be gone after a reboot, when it matters most.

**Fix.** A node stores its entry in its data directory. If the file lacks it, `serve` and `check --node`, which the systemd unit runs first, search the siblings of the listed data directories,
and those paths with the node's name in place of the listed one. The entry has its own path, so a copied directory does not match. Two matches are an error. The file is validated again with the entry.
Nothing points to a directory that is unrelated to every listed one, so such a node still needs the earlier file.
A pointer would need a durable, writable path that no file names. The systemd unit makes the configuration's directory read-only and hides the home directory,
and one path for a whole machine would confuse clusters that share their names. A flag for the directory asks as much of the operator as the earlier file does.

**Cost.** One small synced file at the first start, and when the entry changes.

**Tests.** `cli.TestRemovedNodeRestartsWithNewFile`, `node.TestNodeOfReplacedSiteFindsItsStoredEntry` and `TestStoredEntryMustBeUniqueAndValid`.
