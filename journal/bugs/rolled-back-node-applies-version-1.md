# A node whose disk is from before `upgrade finalize` lets a restricted user abort another user's write

**Found** by a model that tested the fix for [listings at such a node](starting-node-divides-listing.md#a-disk-from-before-the-finalization).

**Symptom.** A node started on a copy of its directory from before the finalization, while its site was cut off for 0.7 s.
In 7 of 8 restarts, a user with the pattern `cart:*` got `aborted` instead of `-NOPERM` for `RESOLVE cart:{1} orders:X 0`. An administrator's write with that token then got `-ABORTED` at another site.
The node also gave final errors for `MEMORY USAGE` and for a transaction of 1,200 keys, which version 2 accepts. An emptied disk, or a copy from after the finalization, gave no wrong reply.

**Cause.** `publishIdentity` in `cluster/agreement` activates the version of the stored membership, which makes `version.IsActiveKnown` true. So the guards for an emptied node do not apply, and `checkResolvedToken` follows version 1.
The command waits in the router until a link opens, and no replica checks the token again. This lasts until the node gets the current membership from a peer.
By the code, the same holds for `restrictsSlotOwners`, for the scope of a token's record, and at a node that [missed the finalization](finalization-succeeds-without-a-node.md).

**Open.** No fix was attempted, because no time was left to test one.

**Fix to try.** If the stored version is below the binary's highest, let `IsActiveKnown` be false until a peer has confirmed the membership. The existing guards then reply `-NOQUORUM`.
That would briefly refuse restricted users' tokens at each restart before the finalization. It would also delay listings, unless they keep their present rule. One peer is not enough if it is outdated too.

**Test.** `nodesim.TestRolledBackNodeAppliesNoRuleOfClusterVersion1` is expected to fail. It shows that the `RESOLVE` passes the permission check, and the error for `MEMORY USAGE`.
