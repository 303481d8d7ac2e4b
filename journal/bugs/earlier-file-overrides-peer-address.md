# A node that restarts with an earlier file dials an old peer address

**Found by** a model that tested the operator's tools, and reproduced by one that tested their fixes. 387382e has it too.

**Symptom.** One of three nodes got new addresses, and `reconfigure` passed them on. The other two later restarted with the earlier file, which step 2 of docs/scaling.md would have replaced.
The first site then answered `-NOQUORUM`, and after a reboot of all three every site did. `reconfigure` exited 0 with "matches the file". A restart with the new file has no such effect.

**Cause.** At a start, `Membership.Resolve` prefers the file's addresses to the stored ones, so that all nodes can change their addresses at once. It cannot tell an earlier file from a later one.
`reconfigure` compares its file only with the membership, which is right.

**Rejected.**

- The stored addresses always win. Nodes that all move at once could then not serve until `reconfigure` has run, and the manual says that a restart is enough.
- Dialing both addresses. A staging copy of a cluster, with its own file, would dial the production nodes under their peers' names. The first option does that too.
- A list of superseded addresses in the membership. A cluster could never return to its earlier addresses at once.

**Fix.** `Membership.ResolveAtStart` takes the stored addresses, unless the file gives the starting node itself other ones. Every node of a cluster that moves at once, or of a copy, is in that case.

**Cost.** A restart with the new file no longer passes on another node's address. Only `reconfigure` does, as the manual says.
A node that has moved and restarts with its earlier file still listens at its old address, since that cannot be told from a move back.

**Tests.** `nodesim.TestRestartWithEarlierFileKeepsChangedPeerAddress` and `TestAllPeerAddressesChangeAtOnce`.
