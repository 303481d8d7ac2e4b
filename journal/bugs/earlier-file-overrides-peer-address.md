# A node that restarts with an earlier file dials an old peer address

**Found by** a model that tested the operator's tools, and reproduced by one that tested their fixes. 387382e has it too. It is open.

**Symptom.** One of three nodes got new addresses, and `reconfigure` passed them on. The other two later restarted with the earlier file, which step 2 of docs/scaling.md would have replaced.
The first site then answered `-NOQUORUM`, and after a reboot of all three every site did. `reconfigure` exited 0 with "matches the file". A restart with the new file has no such effect.

**Cause.** At a start, `Membership.Resolve` prefers the file's addresses to the stored ones, so that all nodes can change their addresses at once. It cannot tell an earlier file from a later one.
`reconfigure` compares its file only with the membership, which is right.

**Fix.** None was attempted. A node would have to dial both addresses.

**Test.** `nodesim.TestRestartWithEarlierFileKeepsChangedPeerAddress`, expected to fail.
