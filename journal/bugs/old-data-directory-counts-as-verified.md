# A node's earlier data directory counted as verified

Row L3, script `old_data_directory_loses_writes`. **Found by** a model that tested the runbooks.

**Symptom.** With one of three sites down, a node's data was copied to another path, and the node acknowledged a write there. Without a reboot it later started on the earlier path. It and the third site then served the value from before that write.

**Cause.** Proofs are named by the hash of a path, so the run on the new path left those of the old path valid. The proof of the node's vote on the membership had the same fault.

**Fix.** One more file in memory, named by the cluster's bootstrap ID and the node's name, has the path on which the node last ran. A start on any other path first voids that path's proofs, so it counts as a reboot.
If the directory's own `entry` shows that it was not moved or copied there since, it is also known to be outdated, and is marked as a copy, which `trust-disk` refuses.

| Option | Why not |
| --- | --- |
| Name the proofs by cluster and node name | Two clusters with one name on one machine would write into one mapping. 05be01f4 would find no proof after a rollback |
| Name them by incarnation | A cluster's clone on the same machine would be "rolled back" at every site, and so lose its majority. It does not cover the vote |
| Void the proofs of the path in `entry` | Misses a second change between two directories that have both run |

**Cost.** One page of memory for each node. Two running clones of one cluster on one machine that share a runtime directory turn each other's restarts into reboots.

## Runs of release 05be01f4

That release neither writes the file nor reads it, so the bug remained around an upgrade or a rollback. A model that reviewed the fix found that.

| 05be01f4 runs | Fix |
| --- | --- |
| After the return | A start voids the proofs of the path in `entry`, and of the one in the memory file, which now has the path instead of its hash. So that release finds none there |
| On the other directory | A start searches the runtime directory for a proof with one of its own incarnations and a higher version. It then voids both, and all votes, since no file names the other path |

A proof with a lower version is ignored. Its directory either ran before this one, or was a copy that lacked records. Without a wrong `trust-disk`, such a copy counts only in a new epoch,
which f+1 other sites know. Counting it would make the upgrade after each move a reboot.

The search lists the runtime directory once for each start.

A node without any replica has no incarnation to search for, and a vote's file names no node. Its start therefore voids its own vote's proof if any other directory has one.
Where several nodes share a runtime directory, its restart then counts as a reboot. That matters only while it is assigned the first partition and has yet to receive it.

**What remains.** 05be01f4 runs both on the other directory and after the return. No later code runs between those, so it could only leave no proof that 05be01f4 accepts.
That would make every rollback a reboot, and change nothing for a node that has only run that release.
By reading, the search also misses a run of 05be01f4 on an empty directory, whose incarnations are new. The vote of a node with replicas then keeps its proof.

**Tests.** `nodesim.TestPreviousDataDirectoryIsNeitherVerifiedNorTrusted` and `datadir.TestOnlyARunOfTheSameNodeOnAnotherPathVoidsProofs`. `TestProofHoldsOnlyInTheLastDataDirectoryIfEitherReleaseRan` has the sequences of releases.
`TestVoteProofWithoutReplicasIsVoidAfterEarlierReleaseRanElsewhere` covers a node without any replica. `TestProofIsVoidIfEarlierReleaseRunsElsewhereAndReturns` is expected to fail.

## A rollback to the other directory of a node without replicas

**Found by** a model that tested the fix of the vote. The start voids only its own vote's proof. If 05be01f4 then returns to the other directory, that vote keeps its lineage, although the node has run elsewhere.
The vote files of real processes showed that; no wrong membership was produced.

**Open.** No file names that directory. Voiding all votes would make each start of such a node count as a reboot for the votes of all nodes that share its runtime directory.
`TestVoteProofWithoutReplicasIsVoidAtRollbackToOtherDirectory` is expected to fail.
