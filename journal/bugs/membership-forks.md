# One rolled-back disk forked the membership

**Found by** a model that tested `init`, `reconfigure` and draining.

**Symptom.** Two operators repaired the two sides of a network partition, and their common acceptor had returned with an old disk. Version 2 had two
contents, and no node noticed.

**Cause.** A change that replaced an acceptor trusted every disk in a bare majority. Nodes compared only version numbers.

**First fix.** Every bare majority was refused unless the operator passed `--trust-disks`. That was safe, but three sites could not replace a dead node without the flag, so it
would have become a habit. A fork still went unnoticed.

**Fix.** The membership file has a proof outside the data directory, as a replica's log has. A node draws a new *lineage* when the two differ or the proof is gone. Each
membership names its acceptors' lineages, read before it was proposed. An acceptor that still has the named one cast all its votes on the successor within it, so it is verified.
Exchanges carry a digest, and a membership has those of its last 256 ancestors. A node adopts nothing from another branch and logs an error, and `reconfigure` refuses to run.

Verifying a rebooted node by asking the others for open ballots was rejected: a promise that it has lost can still be on its way to a proposer.

**Cost.** A node that has rebooted since the last change counts as unverified until the next one.

**Tests.** `TestRolledBackAcceptorCompletesNoBareMajority` and `TestForkAfterWrongTrustIsDetected` in `internal/nodesim`, and `membership.TestDigestTellsAncestorFromFork`.
