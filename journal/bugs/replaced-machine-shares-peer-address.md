# A replaced machine displaced a successor with the same peer address

**Found by** a model that tested the operator's tools.

**Symptom.** A lost machine's name and DNS address were given to a new one, and the old one booted. The successor was ready in 4 to 9 of 50 probes, with four epochs a second. With three other sites down, every write got `-NOQUORUM`.

**Cause.** [The earlier fix](replaced-node-displaces-successor.md) tells machines apart by the membership and the peer address, and these two shared both. An acceptor took each new connection as a sign that the dialer had abandoned the last.

**Fix.** A handshake carries a random ID of its process. When a second process dials under a connected peer's name, the acceptor dials that peer's address and asks for that ID. If another process answers, it refuses the newcomer and logs the cause.
The result holds for 2 s, since DNS can change. Keeping the first connection instead would let the old machine lock out a successor that restarts. A silent address admits the newcomer, as a change of address needs.
So the old machine can still stand in while its successor is down, as a node with an old disk.

**Cost.** Handshake version 6. A restart that leaves its old connection open connects two or three round trips later. So does the first use of an on-demand link, inside a site.

**Tests.** `transport.TestProcessAtPeerAddressKeepsItsConnection` and `TestProcessAtPeerAddressReplacesDuplicate`. On seven sites the successor is now ready in 50 of 50 probes, and 93 of 93 writes commit.
