# A node whose disk hung could not be replaced

**Found by** a model that tested the operator's tools.

**Symptom.** On three sites, `reconfigure --trust-disks` stayed at its first step for 150 s, and named no node.

**Cause.** The node answered the exchange of memberships, which needs no write. So it counted as reachable, which disabled the flag. Its vote never came, and each phase waited for it.

**Fix.** An acceptor that fails a vote counts as unreachable for the rest of the request, and the error names it. Two [verified](membership-forks.md) sites need no flag.

**Cost.** Each step still waits 15 s for the hung node, until it is stopped. One replacement took under two minutes.

**Test.** `nodesim.TestNodeWithHungDiskIsReplaced`.
