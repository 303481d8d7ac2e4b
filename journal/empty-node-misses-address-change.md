# An empty node did not join after another node's address changed

**Found by** a model that tested the fixes of node replacement.

**Symptom.** On three sites, a replacement was started on an empty directory. Before it had a membership, another site's node restarted at a new peer address.
`reconfigure` passed that address on, and then timed out with "the offered founding is not adopted yet". Release 387382e does the same.
If that other node dies and is replaced instead, neither new node joins, so the repair waits too.

**Cause.** An empty node polls the other sites at the addresses that its file had when it started. One site supported the founding and one did not answer, which is not enough.
It also refuses the poll of a later new node, whose name its file lacks.

**Not fixed.** Polling the addresses of the offered membership would let a lost cluster's nodes vouch for their own founding. A restart of the empty node with the latest file ends the wait.

**Test.** `nodesim.TestEmptyNodeJoinsAfterPeerAddressChange` and `TestEmptyNodeDoesNotBlockRepairOfAnotherSite` are expected to fail, and require that the restart helps.
