# An empty node did not join after another node's address changed

**Found by** a model that tested the fixes of node replacement.

**Symptom.** On three sites, a replacement was started on an empty directory. Before it had a membership, another site's node restarted at a new peer address.
`reconfigure` passed that address on, and then timed out with "the offered founding is not adopted yet". Release 387382e does the same.
If that other node dies and is replaced instead, neither new node joins, so the repair waits too.

**Cause.** An empty node polls the other sites at the addresses that its file had when it started. One site supported the founding and one did not answer, which is not enough.
It also refuses the poll of a later new node, whose name its file lacks.

**Rejected.** Polling the addresses of the offered membership would let a lost cluster's nodes vouch for their own founding. The node that runs the steps could pass the new file on,
but the empty node refuses a caller that its own file lacks.

**Fix.** The `reconfigure` command sends its file's nodes to the admin address of each listed node that is not ready. A node without a membership polls those too, by the same rule,
as it would after a restart with that file. When it joins, it takes the addresses on which that file and the membership agree. It used to keep those of its starting file, also where it could join.

**Cost.** One request to each node. The command starts 3 s later if a listed node is silent.

**Tests.** `nodesim.TestEmptyNodeJoinsAfterPeerAddressChange` and `TestEmptyNodeDoesNotBlockRepairOfAnotherSite`.
