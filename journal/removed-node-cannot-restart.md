# A node that was to be removed could not restart

**Found by** a model that tested leads in the operator's tools.

**Symptom.** The manual said to copy the new file to all nodes. Two nodes that a shrink was about to remove then crashed, and exited at each start. Their partition had no majority.

**Cause.** The instruction was wrong. A node's data directory and listen addresses are only in its own entry, so a file without that entry cannot start it.

**Fix.** The manual says to leave those nodes the earlier file, and the error says so too. Keeping a copy of the entry in the runtime directory was rejected: it would be gone
after a reboot, when it matters most. The original script copies the new file everywhere, so it still fails; its control, which is now the documented procedure, passes.

**Test.** `cli.TestRemovedNodeRestartsWithNewFile` is expected to fail.
`cli.TestErrorsNameTheirCause` for the error, and `nodesim.TestStoppedLogSurvivesCrashes` for the restart of a node during its removal.
