# An upgrade stalled after a restore was refused for its cluster version

**Found by** a model that tested the operator's tools.

**Symptom.** A cluster of 05be01f4 refused a row of a later backup as malformed, which left the restore unfinished. The documented remedy, an upgrade, then waited for the first node's `/readyz` until it failed.

**Cause.** Only the nodes checked the rows' versions, after the restore had begun. And `/readyz` [fails during a restore](node-is-ready-during-restore.md), which every rolling restart waited for.

**Fix.** The command finds the needed cluster version while it checks the files, and refuses the backup like a damaged one, with the remedy.
A cluster of `init --for-restore` stays in its restore, so the documented restart now polls `/readyz?exclude=restore`. A node of 05be01f4 ignores that parameter, and is ready anyway.

**Tests.** `nodesim.TestRestoreRefusesLaterClusterVersionBeforeItWrites` and `TestNodeIsNotReadyDuringARestore`.
