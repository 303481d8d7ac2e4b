# A parent directory with the mode 0711 stopped a node

**Symptom.** An unprivileged node owned its data directory. After its parent got the mode 0711, each start ended with "permission denied".

**Cause.** `diskfile.CreateDirectory` syncs the parent at every start, and a directory can only be synced if it can be opened for reading.

**Rejected.** Syncing only after a creation. A process that is killed between `mkdir` and the sync would leave an entry that no later start makes durable.
`syncfs` needs no permission, but only Linux has it, and it waits for every other program's writes.

**Fix.** A denied sync is ignored if the directory existed. One that was just created is removed again, and the start fails, so the node never relies on an unsynced entry of its own.

**Test.** `diskfile.TestUnreadableParentAllowsOnlyExistingDirectory`.
