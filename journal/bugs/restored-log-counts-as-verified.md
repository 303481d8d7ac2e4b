# A restored copy of a log counts as verified

A model that [reviewed the rollback rules](../reviews/review-of-rollback-rules.md#a-reused-version) found this by reading. A log that is one version ahead of its proof is copied, an older copy runs for a flush or two, and the first copy is restored.
It lacks what that run sent, but matched the proof, which named only the lineage and the version.

Since f111dd3 the proof names the boot, and the log names its last writer and the boot whose proof that writer started with. One boot writes one sequence of records, so a boot and a version determine every vote and promise in the log.
Records that share a version come from a boot that no majority has checked, which neither votes nor promises. The fix raised the record format to 4, and makes the first start after the upgrade count as a reboot.

A second model looked for a remaining case with 50,000 random histories of copies, restores, reboots and crashes before and after a send: `TestRule14VerifiedLogHasEverySentVote`. It found none, and the test fails at once without the comparison of boots.
