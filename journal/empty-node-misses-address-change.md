# An empty node did not join after another node's address changed

**Found by** a model that tested the fixes of node replacement.

**Symptom.** On three sites, a replacement was started on an empty directory. Before it had a membership, another site's node restarted at a new peer address.
`reconfigure` passed that address on, and then timed out with "the offered founding is not adopted yet". Release 387382e does the same.

**Cause.** An empty node polls the other sites at the addresses that its file had when it started. One site supported the founding and one did not answer, which is not enough.

**Not fixed.** Polling the addresses of the offered membership would let a lost cluster's nodes vouch for their own founding. A restart of the empty node with the latest file ends the wait.

**Test.** `nodesim.TestEmptyNodeJoinsAfterPeerAddressChange` is expected to fail, and requires that the restart helps.
