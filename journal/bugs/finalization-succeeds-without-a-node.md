# `upgrade finalize` succeeds while a node still has cluster version 1

**Found** by a model that tested the fix for [a disk from before the finalization](starting-node-divides-listing.md#a-disk-from-before-the-finalization).

**Symptom.** On three sites of two nodes, 32 clients each renamed one key between two partitions. One node was paused just after it had stored its promise, and `upgrade finalize` reported success a second later.
Listings were then sent to that node, which resumed after 0.2 s. `DBSIZE` replied 31 and 40, and `KEYS` had up to 14 keys under neither name.
The same pause just after the finalization gave no wrong reply in 398 listings. A pause that made the links reconnect gave none either.

**Cause.** `chooseSuccessor` in `cluster/upgrade/finalize.go` discards the failures of `ExchangeWithMembers`, so the command succeeds although a node lacks the new membership.
A pause below 2.5 s keeps that node's links, whose handshakes were at version 1. So `GetMaxPeerVersion` stays 1, and the router returns the merged reply of a divided listing.
By the code, the node also applies the [other rules of version 1](rolled-back-node-applies-version-1.md) until it has the membership.

**Attempt.** The finalization failed unless every member had confirmed the new membership. The test below then passed, but `TestEitherRollbackOrFinalizationSucceeds` failed.
A node that was powered off after its promise now made the command name that node, although the cluster was finalized. The manual says that such an error leaves the cluster version unchanged, and that the nodes can roll back. So it was not kept.

**Fix to try.** Add a result that says that the cluster is finalized, and which members have yet to confirm it. The check must also cover the retries of `finalizeUpgrade` and a repeated command, which find the coordinator at version 2 already.

**Test.** `nodesim.TestSuccessfulFinalizationHasReachedEveryNode` is expected to fail. It shows the success while a node has version 1.
It does not show the wrong listing, since simulated nodes share one active cluster version.
