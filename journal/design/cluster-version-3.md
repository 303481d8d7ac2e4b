# Cluster version 3

## Problem

With only `MaxCluster = 3`, the binary exited on the data of the releases 0.1.0 to 0.4.0: "the cluster has cluster version 1". The active version was one variable for the whole
process, so the node simulator could not mix versions. Five chained predicates selected the rules of a payload.

## Opening earlier data

| Option | Verdict |
| --- | --- |
| Keep running at version 1 | Rejected. It keeps 22 conditions on the active version, and seven known issues that exist only there |
| Run a finalization to 2 before serving | Rejected. A finalization needs every node, and a full stop needs only a majority |
| Rewrite the stored membership's version | Rejected. Two nodes would have different digests for one membership version, which counts as a fork |
| Fence with a version promise | Rejected. Any later membership ends a promise |
| Read a stored version 1 as 2, and fence with layout version 4 | Chosen |

`Range.ConvertVersion` is the one place that maps the version. The stored membership keeps version 1 until the finalization to 3. Three things make that safe: a node changes nothing
until a majority of a partition runs this release, it then writes a layout that 0.4.0 and 0.5.0 refuse, and it refuses links to nodes at version 1. The executor keeps the rules of payload 8, for the replay.

A simulated node with the range 1 to 1 still writes payload 8 and the log records of that version. That keeps the tests of data that version 1 wrote: token horizons without a last expiry,
and logs without inputs. It needs two conditions in the product, in `CompileTokenBound` and `ReadPartitionClocks`. The first attempt deleted those too, and three such tests then lacked their data.

The fixtures of 0.5.0 dated from 113 commits before its release, and the row table had changed since. The files named `06045ccd` are from the released source and binary.
Payload versions 5 and 6 were never released, and are refused now. The table of rules also fixed `hasClockChecks`, which a pooled executor kept from its previous payload.

## Confirming the version

The plan was that a node serves nothing until a majority has confirmed its version. That would stop `STALEGET` at an isolated node, which the manual promises. It is also unnecessary:
a node at version 2 beside nodes at 3 is a state that every finalization has. The two known issues were wrong answers of version 1's rules, which no node applies any more. What remains
is the final error "unknown command" for a later command. So only that waits for the confirmation (rule U6), and is `-NOQUORUM` until then.

A gap remains if a node's disk is rolled back behind its promise, and the node restarts and confirms before the same round of promises has reached a majority. It then gives such an error
until it has the new membership.

## Deleted and changed tests

| Test | Reason, or replacement |
| --- | --- |
| `TestBackupCutHasAPrefixOfUnrelatedWritesUnderClusterVersion1`, `TestRestoreToATimeHasAPrefixOfUnrelatedWritesUnderClusterVersion1`, `TestResumedRestoreKeepsTokenAfterAJumpUnderClusterVersion1`, `TestSalvageHasWriteBehindATransactionUnderClusterVersion1`, `TestFinalizationKeepsMasterOfUnnamedIoredisAtClientAddress` | Expected failures of a cluster that runs at version 1. Their twins at the latest version pass |
| `TestRolledBackNodeAppliesNoRuleOfClusterVersion1`, `TestSuccessfulFinalizationHasReachedEveryNode` | Expected failures. Now `TestNodeWithAnEarlierDiskDoesNotTrustItsClusterVersion` and `TestNodeThatMissesAFinalizationDoesNotTrustItsClusterVersion`. A finalization can still succeed without a stalled node |
| `TestNodeWithoutMembershipGivesNoFinalErrorForACommandOfVersion2` | `TestCommandOfLaterClusterVersionIsUnknown` |
| `TestNodeWithoutMembershipRefusesTokensOfRestrictedUser` | The rules for tokens no longer depend on the version, so the refusal is gone |
| `TestStagedPagesAreKeptUnderClusterVersion1`, `TestTransactionKeepsTheLowerKeyLimitBeforeTheFinalization`, `TestLaterPassSendsWholeRowsBeforeClusterVersion2`, `TestListingThatPrecedesTheMembershipIsDividedUnderClusterVersion1`, `TestListingUnderAnOutdatedClusterVersionReadsACut`, `TestLinkTellsEachEndTheClusterVersionOfTheOther`, and the version-1 cases of ten others | Their conditions are deleted, with six mutations |
| `TestPartOfAListingIsDividedAgainAfterTheFinalization` | `TestPartOfAListingNeedsNoCut` |
| `TestLoggedSettlementReplaysByItsOwnRules`, `TestLoggedTokenKeepsItsRowUnderAFutureBound` | They use the released payload 3 instead of 5 and 6 |
| `requireVersion1TokenForgotten` | It restores into a cluster of the latest version that started before the write. Otherwise the time of that start answers `RESOLVE`, and hides the horizon |
| `TestSalvageHasWriteThatIsAcknowledgedWithATransactionJustBeforeACrash` | Its syncs are slow, since its mutant survived at some phases of the flushes |
| `TestFirstUpgradedNodeRefusesNoReadElsewhere` | It starts from 0.5.0, and must pass |
| `TestRollingUpgradeFailsNoCommand` | It goes from 2 to 3, whose formats differ, instead of from 3 to a pretended 4 |

## What remains

Run `scripts/write-fixtures.sh` when the formats of 0.6.0 are final. `CheckpointHeader`, `SnapshotStream` and `TokenManifest` are written at `MinCluster`, since they have no later version: pass the
node's version when one gets one. The consensus simulator (`internal/testing/sim`) runs at `MinCluster` unless a test sets `GetClusterVersion`.
