# `KEYS` and `DBSIZE` showed half of a transaction at a node that had just started

**Found** by a model that tested the core. It is a remainder of [row W14](keys-shows-half-of-transaction.md).

**Symptom.** 32 keys were renamed back and forth between two partitions. At a node that had just started on an empty disk, `DBSIZE` replied 30 to 34, and one `KEYS` had 11 keys under both names and 10 under neither.
Ten wipes gave 25 wrong replies. A node that restarted after it had missed a growth from one partition to two did the same.

**Cause.** The node chose between a cut and the router once, at the submission, by its cluster version and its partition count. Without a current membership it chose the router.
That held the listing until it knew the owners, or got the reply that slots had moved, and then divided it into independent reads, as under cluster version 1.

**Fix.** The router no longer divides a listing of all slots under cluster version 2. It sends it undivided to a node that serves one of the partitions, which takes the cut, as it already did for a site that lacks a replica.
While the node knows no cluster version, it holds the listing. No message changes.

A refusal would have been shorter, but would have failed listings during each growth from one partition.

**Cost.** Such a listing waits for the membership and a cut. Other commands are not affected. The finder's script then gave 352 right replies with wipes and 57 with a growth, and no wrong one.

**Tests.** Those of `router/listing_test.go`, with three mutations. The row for `DBSIZE` of `TestRepliesOfPartsAreMerged` now runs under cluster version 1, the only one that merges such parts in the router.
The node's own choice now only selects the site, so its mutation names the test of that.

## A disk from before the finalization

**Found** by a model that tested the fix above.

**Symptom.** A node started on a copy of its directory from before `upgrade finalize`. For about 100 ms, `DBSIZE` replied 27 to 42 for the 32 keys. Ten restarts gave 16 wrong replies.

**Cause.** The node activated cluster version 1 from its stored membership, and so divided the listing. Nodes at version 2 answered the parts.

**Fix.** The answer of a handshake now has the acceptor's cluster version, as the hello has the dialer's. No part has a result before a link is open, since even a local replica needs the other sites.
So when a listing that was submitted under version 1 has its merged reply, the router knows whether a peer was at version 2. If so, it discards the reply and reads a cut.

Two other designs were rejected. A wait until a peer has confirmed the membership would delay or refuse listings at each restart of a rolling upgrade.
A test of the node's own version would miss the parts that are answered before the membership arrives.

**Cost.** One byte in the handshake, which release 05be01f4 ignores. A listing is read twice, within its one deadline, if it was submitted before its node knew of version 2 and a link to a node at version 2 is opened before its reply.
Nothing else changes before the finalization.

**Tests.** `router.TestListingUnderAnOutdatedClusterVersionReadsACut`, with two mutations, and `transport.TestLinkTellsEachEndTheClusterVersionOfTheOther`.
