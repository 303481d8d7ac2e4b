# Two machines of one name continued the same log

**Found by** a model that tested [the fix of the log transfer](crash-during-log-transfer.md), which caused it. No release has it.

**Symptom.** On three sites, the new node of a replacement stored the replica's log, and its process died. Another machine took its name, the move resumed, and a write committed while one site was down.
That site later formed a majority with the first machine, and returned the older value. With all sites back, the partition refused service.

**Cause.** The source gave its log and proof to each machine that asked, and the membership selected a copy by the node's name. Both machines ran one incarnation, and both were verified.

**Fix.** Each copy has a random ID in its marker, and the membership that ends the fence names that ID. Any other copy is deleted. A node that has a copy does not fetch it again, since an unfinished vote may name it.

**A disk that is cloned during the fence** has the same ID, so both machines continue the log. The proof is in memory, outside the disk, so the clone starts unverified. That is the state of a disk
that is cloned just after the move, which [other rules](../design/running-disk-copies.md) cover. `node.TestCloneOfLogCopyHasNoProof` shows it.

**Cost.** An optional field in the membership. A node that reboots after it has stored its copy is unverified, as after any reboot.

**Tests.** `node.TestOneMachineOfReusedNameKeepsCopyOfStoppedLog` and `TestRepeatedFetchKeepsLogCopyID`. On real processes, with the same or a new peer address, that majority now refuses the read, and the write is kept.
