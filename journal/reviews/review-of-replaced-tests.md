# Review of the tests that were replaced after 358d835

Each test was compared with its released version, by a model that wrote neither.

| Test | Verdict | Action |
| --- | --- | --- |
| `sim.TestSiteCutOffFromDelegateKeepsServing` | Stricter. The cut site must now commit too. It requires one coordinator instead of a named one, since the first may now keep the role | None |
| `faults.TestFault18CutFromDelegateStopsNeitherWritesNorRefunds` | Stricter. It has the same cuts, commits and refunds, and every site must stay ready | None |
| `faults.TestFault14RestartedMajorityIgnoresWrongWallClocks` | Weaker. It accepted a `PTTL` of 0 at a bare majority, and polled until later ones were right | The first answer counts again. With clocks behind, the old bounds hold throughout. With three ahead, the lower bound holds from 2 s after all sites are ready |
| `TestSevenSitesUnderFaults` in `examples/booking` | The same faults, rates, tolerances, final reads and required outcomes. It had lost the plain writes and seat maps beside the sessions | That load is back |
| `history.TestCheckSale` | Stricter. It has all 14 cases, and also checks which violation is reported | None |
| `transfer.TestRedisImport` | Weaker. Nothing showed that a resumed import skips work | A key that is deleted after the interruption must stay deleted |
| The exemption from "no late expiry" in `test/promises` | Wider than necessary | Rule T8 removes it for clocks that are hours behind |

## A stored bound

A past lower end is a lower bound of the present. Used only as such, it leaves expiry late by the outage. But a clock that is behind it is
provably wrong, so the right clock of the majority is among the others, and the lowest of those bounds the true time. That is rule T8.

My first version applied the rule to the first four samples. A test then stored a bound from seven clocks that were 2 h ahead, and repaired six.
Three right clocks were refuted, and the seventh alone set the time. A node now waits its usual 1 s for further sites first. A bare majority in that
state still follows the wrong clock, which needs more than f wrong clocks at an earlier time.

The rest of the exemption cannot go. Let the stored bound be B, and let four sites restart with one clock at B + 1 s and three at B + 4 s.
Either one is 3 s behind, or three are 3 s ahead. Both are within the model, so a hold that ends at B + 2 s must stay, and in the first case is late.
Likewise a new hold must be dated from B + 4 s, and in the second case is late. With hours in place of seconds, this is why
`PTTL` can be 0 for a live hold in the fault test. That turned out to hold [only after a reboot](../design/clock-holdover.md), and the exemption is gone.

## Robust exclusion (58e3e0b)

I found no fault. I checked that each of the three kinds of robust exclusion leaves a census of f+2 members with two that lack a fact, or an intact one
that logged a blocker. Only `isClearedByEarlyVotes` uses the weaker rule. It acts only for a committed proposal, which that census holds and commits,
so `commitsSuccessor` sees it. Without witnesses the two rules are equal. The safety page still described the earlier rule, and now has this one.

## Two intermittent failures

| Test | Cause |
| --- | --- |
| `transfer.TestRedisClusterImportDetectsChanges` | Redis's `MIGRATE` sends a relative TTL, so the test's own setup delayed a deadline by 1 to 2 ms. It now sets the deadline after the migration, and still compares exactly |
| `cli.TestVerifyReportsAgreementAbsenceAndDifference` | The background comparison halted the wrong replica first. `verify` then listed it as not compared, and exited 0. A halted replica now fails `verify` |

## Membership

| Test | Verdict |
| --- | --- |
| `node.TestMarginCountsOnlyVotersThatReachAMajority` | A wrong rule was replaced: with one cut link, one more failure can leave no fully connected majority |
| `node.TestBareMajorityChoosesNoSecondSuccessor` | As strict. The acceptor now really loses its vote, and the test fails if every acceptor counts as verified |
| `node.TestAdoptionUsesNoStoreWhileReplicasOpen` and its mutation | A wrong rule was replaced: the wait was the bug. It fails if an adoption touches the log |

The new unit tests failed with their fixes removed, except `wal.TestReadRecordsReturnsUnreleasedRecordsOfOnePartition`. That one now also releases inside a segment, and fails.

## The client front end and reads

| Test | Verdict |
| --- | --- |
| `server.TestEverySlotIsShownOnOneServingNode` | A wrong rule was replaced: each node had named itself as the substitute. The counts are still exact |
| `server.TestEveryCommandRequiresItsRole` | A wrong rule was replaced: a read-only user's `WATCH` must now be refused |
| `partition.TestQueuedStaleReadStartsBeforeLaterOperationOfItsSession` | As strict on the session's order, and it now forbids a start without a free reader |
| The booking checkers in `test/promises` | Stricter. Half of an expiring hold and a wrong counter reply are violations |
| The mutations of an earlier barrier's reply, a queued stale read and a streamed batch | They remove the same rules as before |

## Tests of transfers that changed after 387382e

Checked by a model that wrote none of them.

| Test | Verdict |
| --- | --- |
| `TestFileImport`, `TestRedisImport` | Stricter. They accepted exit 0 with a key missing. They still show that a resumed import skips work, and now require the error and a complete next run |
| `TestRedisImportDetectsChanges` | As strict. It passes `--continues` for a changed address, and expects the same keys |
| `TestJobIsNotResumedAfterItsTokensExpire` | As strict for the jobs that still expire. `TestRestoreResumesAfterSeveralDays` covers the others |
| `startReplica` | It only waits for Redis to finish its synchronization |

`TestOvertakenRestoreWritesNothing` fails without the fence, but passed without the second read of the job. It now has a case for that.

## Two hidden rollbacks and the log rewrite (b1f5992, abdf446, 7debc75)

| Test | Verdict |
| --- | --- |
| `sim.TestFault03SitesResumeAfterEveryNodeStops`, `faults.TestFault03BareMajorityNeedsTrustOnlyAfterReboot`, the round `five` | A wrong rule was replaced. Five rebooted sites must refuse, and resume with a sixth or with `trust-disk` |
| `sim.TestFault06RollbackAfterPowerLossLosesNoWrite`, `TestFault03AnySixSitesResumeWithRobustExclusion`, `trustDisksIfNeeded` | The same rule. No rolled-back disk is trusted, and a new case keeps one hidden rollback without an operator |
| `knowledge.TestCensusWithRolledBackMembersAgreesWithFastPath`, the round `rollback-two` | Stricter. Both now hide two rollbacks from the smallest quorum |
| The rounds of `test/promises` under `witness` | Six rebooted sites now get `trust-disk`, as that preset can need seven. The simulator still requires six to resume unaided in one schedule |
| `faults.TestFault14RebootedMajorityReportsTheTimeThatCertainlyRemains` | Only its set-up changed |
| `replica.TestDiskOfEveryVersionOpensWhole`, `TestRule2CensusInterpretsClosesOfAbsentSite` | Stricter. They keep every assertion, and add formats 3 and 5, and the verdict |
| The mutation "starting sites are not awaited" | It went with the wait. Five mutations cover the quorum that replaces it |

## Tests of storage and health reports that changed after 387382e

Checked by a model that wrote none of them.

| Test | Verdict |
| --- | --- |
| `TestLogForASnapshotReceiverTrailsTheDurablePosition` | It encoded the wrong rule, a window of 8 to 16 s. `TestFloorFollowsThePositionOfASnapshotTransfer` requires the exact floor |
| `TestRetentionFitsSmallHeapAndIsWholeOnLargeOne`, `TestLoadDoesNotDependOnClusterSizeOrViewerCount` | Stricter, by one assertion each |
| The simulator's `RetainedBytes` of 1 | Stricter, and it found [another bug](../bugs/ready-receiver-loses-its-log.md). No seed reaches `MaxRetainedBytes` |
| `status` before `init`, and two errors of `serve`, in `test/cli` | As strict. Exit 0 without service was the wrong rule, and the names are now quoted inside a log record |

## Execution and expiry

Checked by a model that wrote none of them.

| Test | Verdict |
| --- | --- |
| `TestRefunds`, "a cycle ends" | A wrong rule was replaced: a refund had outlived its counter |
| `TestProvisionalDeadlineIsSettled` | Three wrong replies to `GT` were replaced by those of Redis. The expected deadlines are the same |
| `TestSweepRefundsOnceAndFreesEveryRow`, `TestUnknownFormatVersionIsRefused` | As strict. They count the same rows once the tombstones are cleared, and refuse the next unknown version |
| The tests of the shorter stamp margin | Removed with that margin, which was undone |
| The mutations of the legacy fingerprint and of `GT` | They remove the same rules as before |

## Rerouting and admission (3d6ec32, 619d294, 0868c3e, bd57860)

These commits changed no earlier test, checker or mutation. `partition.TestNeededVoterWithClockAheadDoesNotServe` only injects the same skew in another way.
`partition.TestOnePeerWithLongStepsLowersTheLimit` is deterministic, and fails if the limiter ignores its slowest peer.

## Gaps in node replacement, and tombstone compaction (a183a35, 3d06629)

Checked by a model that wrote none of them.

| Test | Verdict |
| --- | --- |
| `TestReplacedNodeIsIgnoredAfterReuseOfItsName`, `TestDeletedLongValuesReleaseTheirDiskSpace` | As strict. Their steps moved into shared functions |
| `TestReadRecordsReturnsUnreleasedRecordsOfOnePartition` | As strict, with one more release, inside a segment |
| The mutation that admits an earlier node of a reused name | It removes the same rule as before |

## Later changes to the tests of transfers and reads

Checked by a model that wrote none of them.

| Test | Verdict |
| --- | --- |
| `transfer.TestOvertakenRestoreWritesNothing`, `TestImportDeletesOnlyWhatItsSourceStored` | Stricter. They only gained cases |
| The mutation of a keyless read's claim | It removes the same rule, and a deterministic test now catches it. `sim.TestHandoverSeeds` is unchanged |

## The changes of f111dd3 to the simulator, the mutations and the build

Checked by a model that wrote none of them.

| Change | Verdict |
| --- | --- |
| Stall timeouts and switch leads in rounds, in the scripted tests and the explorer | As strict. An instrumented run used no round but 200 ms, which gives exactly the former durations |
| The same in `generate.go` | As strict. Seeds 0 to 999 have 1,940 censuses and 27,126 epochs, against 1,798 and 26,082 at 387382e |
| The seed ranges | Stricter. New ranges add faults, and the quick seeds must cover every earlier event. Fewer schemes get `trust-disk` |
| The node model | Stricter. It adds execution in batches, and checks of payloads and of access. A flush without a record takes no sync, as in the product. Those seeds lose 724 unsynced records, against 737 |
| `TestExcludedLargeWriteIsRepeatedOnSlowLinks` | As strict. The same bytes are now key hashes, since a payload is no longer excluded. `TestLargePayloadOnSlowLinksNeedsOneAttempt` keeps the old workload, and requires a success |
| Three mutations on `DBSIZE` and `SCAN` | They went with the [fixed ranges](../design/cluster-key-counts.md). Both rules of the new design have a mutation |
| The mutation "an applied change releases a later one" | Weaker. It dropped the later changes of every key. A second mutation drops only that of the same key again, and is caught |
| `make test TEST_FLAGS=-race` | It missed `internal/nodesim`. It now reaches it, and found a race in the simulated crash, in `diskproof.Memory.Clone`, which is fixed. Eight of its tests were run. A seed does not always replay exactly under the detector, so only the plain build checks that |
| `TestAutoIsWithinTwoPercentOfEveryPreset` | Stricter. The bound of 5% against `witness` had gone again with the relays, as had the exemption of seed 20 in 387382e |
| `checkCall` in `internal/router` | Weaker, and it hid [a bug](../bugs/idle-cluster-answers-overloaded.md). Restored |
| `checkDigests` in `test/faults` | Weaker. An attempt has 15 s again instead of 45 |

## The fixes of replica moves, slot moves and topology replies

Checked by a model that wrote none of them. The new tests in `internal` failed when their fixes were disabled.

| Change | Verdict |
| --- | --- |
| `handover.TestFencedPassReadsNoUnchangedRows` | As strict. Its case of tokens is now an ordinary test with the same bound |
| `machine.TestTrackedSnapshotListsChangedRecords` | As strict. Only its setup moved |
| `cli.TestRemovedNodeRestartsWithNewFile`, `TestSafeToStopReportsTheMargin` | Stricter. They gained assertions |
| `checkJoinWithoutRestart` in `internal/nodesim` | Stricter. The node must join without a restart, and then form a majority |
| `nodesim.TestConcurrentSchemeChangesReturn` | Stricter. Only a superseded request may fail, and one must succeed |
| `router.TestFirstTopologyOmitsDeadNodeBehindOnDemandLink` | As strict. It waits as the reply now does, and bounds that wait. A test of whole nodes covers the reply |
| `clients.TestRedisPyMSetExLeavesDeadMaster` | The same check, now required to pass |
| `command.TestTableMatchesRedis` | It has one deliberate difference, the keys of `MSETEX`, and still compares that entry exactly |
| The mutation "a socket is closed with undelivered replies" | It removes the same condition |

## Failure detection, standby and detours (b1ca371, cef3168, 0b38b8d, 85b885a, 465f3f4, 6a358c6)

Checked by a model that wrote none of them.

| Test | Verdict |
| --- | --- |
| `TestStutterCostsNoMoreThanAnyMajority` | A wrong rule was replaced: it required that a site keeps voting through pauses for which the manual promises exclusion or standby. The same holds for an epoch after a pause of exactly 200 ms |
| `TestSiteWithLongPausesLeavesAndCostsNoMoreThanCrash`, which took four of its patterns | Weaker than necessary: it only logged the mean and p99. It now bounds them, at 0.03 / 0.15 floors above the [recorded cost](../bugs/silent-site-stays-live.md), and Ireland at 0.04 / 0.17 |
| `TestBacklogCountsOnlyInMean` | As strict. The other assertions went with `IsMostlyStalled` |
| `TestBusyDetourMovesToANearerSiteThatServesLater` | A wrong rule was replaced, with the same load and check of order |
| `checkCall`, `checkDigests`, the journal's mutation, and three former known issues | Stricter |

## Known issues that became ordinary tests

A model that did not write the fixes compared them with their expected-failure versions.

| Test | Verdict |
| --- | --- |
| `TestSnapshotFindsRowThatIsOnlyInTheRowTable` | Stricter. It requires exactly that key, after an earlier comparison has matched it |
| `TestUpgradedClusterNeverServesPartOfBackup` | Stricter. It reads two partitions. Its added `clock` file is one that the first release's binary does write |
| `TestUnknownWriteDoesNotOverwriteLaterWrite` | The same workload and assertion. It passed 40 of 40 runs beside other load |

## Snapshot transfers, compaction and the token index (49ce3f4, db9f5ff, 506c488, 38847aa)

Checked by a model that wrote none of them.

| Test | Verdict |
| --- | --- |
| `TestStalledTransferFailsInsteadOfBlockingTheWriter` | A wrong rule was replaced: it required a failure after the burst that a transfer must survive. Its burst and assertions are the same, on a disk with 64 MiB free |
| `TestTransferSurvivesWriteBurst`, `TestOverwrittenLongValuesReleaseTheirDiskSpace` and `TestTokenIndexStaysWithinCacheBytes`, former known issues | Stricter |
| `TestScanOfLongRowsHoldsFewBlocks` | Unchanged after the removal of the attempted fix |

## The tests of admission and slow links

Checked by a model that wrote none of them.

| Test | Verdict |
| --- | --- |
| `TestAdmissionDelaysThenShedsWhileSaturated`, `TestThrottlePassesLittleMoreThanTheReplicaAccepts` | Stricter. The first has its released workload again, and the throttle must end earlier |
| `TestRisingDemandWaitsOneSecondBeforeItIsShed` | As strict, for the released wait of 1 s instead of a third |
| `TestOverloadedClusterUsesItsCapacityAtALowLatency` | Weaker. It omits the wait before a site's first refusal. With it, the p99 is 1.2 s in two of three cases, and at a small excess even after the third second. Its bounds came with the shorter wait, which the released `TestAdmissionDelaysThenShedsWhileSaturated` forbids. The released rule stays, and the test now bounds the omitted wait too |
| `TestAdmissionRefusesOperationsBeyondItsQueue` | Weaker, and it hid [a bug](../bugs/idle-partition-refuses-burst.md). Restored |
| `TestAdmissionCountsKeysAndBytes`, `TestLoopThatIsBehindAdmitsOnlyWhatItCanFinish` | As strict. They follow the limit at rest |
| `TestStarvedProcessorsKeepCommitting` | As strict together with `TestStarvedProcessorsReplyInTime`, which keeps the failing assertion |
| Four other expected failures that became ordinary tests | They have the same workloads and assertions. Harsher overloads still give `-UNKNOWN`, so that remains a known issue, with two new tests |

## Stamps, unknown times and ballots (d65cbbc, 9cfa73d, 8c4228f)

Checked by a model that wrote none of them.

| Test | Verdict |
| --- | --- |
| `TestFault14RebootedMajorityRefusesAnUnknownRemainingTime`, and one line of `TestOpenIntervalExpiresNothingEarly` | A wrong rule was replaced: they required a `PTTL` that was hours too low. Both still require that the holds stay |
| `TestSealCommitsNoOutdatedStamp`, `checkStutter` and the simulator's check of stamps | Stricter. That check is per operation, so any checked attempt satisfies it |

## Failover, bursts and elapsed holds (35fc47a, 8f224f1, 15a40bc, 9f055af, fa5218c)

Checked by a model that wrote none of them.

| Test | Verdict |
| --- | --- |
| `TestSiteWithLongPausesLeavesAndCostsNoMoreThanCrash`, `TestAdmissionRefusesOperationsBeyondItsQueue`, `TestOverloadedClusterUsesItsCapacityAtALowLatency`, `TestReadOfAnUnknownTimeIsRefused` | Stricter |
| `TestUnsettledHoldDoesNotRecreateALaterCounter` | An ordinary test now, with the same workload |
| The mutations of rules T2 and T6 | They disable the same rules in the changed code |

## Copied logs, inline requests and idle connections (7d5d499, f93dac7, 85ff88f, f0e2277)

Checked by a model that wrote none of them.

| Test | Verdict |
| --- | --- |
| `TestOnlyChosenNodeKeepsCopyOfStoppedLog` and its mutation | As strict. Each case names the right copy, so the fence and the node's name still decide it. The mutation is still caught |
| `TestReaderWithoutMemoryKeepsItsSmallBuffer` | As strict. Its assertions moved into a function that the inline case shares |
| `TestConnectionWithRequestSinceScanIsNotReplaced` | Stricter. It gained a wait and an assertion |

## Every other change from 387382e to c749b63

A model that wrote none of them read each removed or changed line, and the insertions into existing functions, of the tests, checkers, simulators, mutations and the `Makefile`.
`.ci/run` is unchanged. Changes without a row here or above only follow a new name or signature, or add cases.

| Change | Verdict |
| --- | --- |
| The mutation "a correction outlasts a step of its clock" | Weaker: it was deleted, although its rule and test remained. Restored for the present code |
| The mutation of a blocked sweep | As strict. Its former test remains, and fails if the sweep has no watchdog |
| The mutations of rules 13 to 15, and the runner's `-count=1` and fixed seed | They break the same rules, and no result is cached |
| `router.TestThrottleRefusesPartOfABurstAfterAPause` | Weaker: it checked one command of the light session instead of ten. Restored |
| `limitRate` in `internal/router` | A changed workload, which the verdicts above missed. The fake refused by arrivals in each step, and now by operations in flight, as admission does. With the former fake, credits use 13% and 53% of its capacity, where the test requires 90%. It is not restored, since a real replica queues such bursts |
| `router.TestOperationWaitsForKnownOwnerThenIsRefused` | Stricter: the refusal is due after 1.9 s instead of 2.5 |
| `server.TestUnansweredWritesDoNotDelayTheRestOfTheirPipeline` | A wrong rule was replaced. `TestPipelineBehindUnansweredRequestsIsRefusedAtItsDeadline` requires a refusal instead of an unbounded submission |
| `server.TestSlowPipelinedWatchRefusesExec`, `TestPipelineSharesOneWatchTimeout` | The same assertions, but with a wait of their own. The product's had grown from 0.65 to 1.4 s, which is [undone](../bugs/watches-refuse-later-commands.md) |
| Four tests of counting ranges in `server`, `membership.TestOldestNodesChangeOnlyByRemoval`, and the topology in `clients.testGoRedis` | They went with the [fixed ranges](../design/cluster-key-counts.md). The new ones require an exact count or a refusal |
| `clients.TestEachKeyIsCountedOnce` | Stricter, except that it had lost the client that reloads its topology during a growth. Restored |
| `hashindex.TestReplaceRemovesOnlyTheMatchingValue` | It went with `Replace` |
| The simulation in `internal/clock` | Stricter. Its weaker check of the upper end applies only after a freeze, which is a new fault |
| The cases of jitter and close slack in `synthesis` | The slack no longer has the jitter. `sim.TestClosesAllowForMeasuredJitter` requires that jitter excludes no write |
| The tests of distant sites and slow links in `synthesis` | Stricter. The former figures hold without relays, and relays must lower them |
| `sim.TestOneSlowMessageDoesNotKeepItsSiteLive` | Restored with its bounds, and key hashes as the long message. It fails if parts of a message count without a limit |
| `replica.TestReadCeilingAppliesOnlyWhileStreamIsOpen`, `partition.TestWatchdogResignsOnlyAfterUninterruptedFailures`, the tests of absent rows in `store`, `faults.TestFault18CutFromDelegateStopsNeitherWritesNorRefunds` | As strict. Only their set-up changed |
| Three benchmarks in `machine`, `store` and `server` | Their loads changed, so their figures are not comparable with earlier ones |
| `TestOverloadedClusterUsesItsCapacityAtALowLatency` | Weaker than necessary. The case of slow links omits no wait again, and neither does twice the capacity after its onset. The remaining omissions contradict the released wait of 1 s |
| The four stutter patterns | Ireland's meets every former bound, and is back as `TestStutterAtTheSilenceTimeoutCostsNoMoreThanAnyMajority`. The other three sites must leave, so they refuse their own operations, and writes elsewhere take 0.07 to 0.27 floors more than with any majority |

The checks that were loosened before 387382e are strict again: late expiry, the 4 s, limited links and half of a hold in `test/promises`, `PTTL` after a restart,
the simulator's smallest retention and its faults during a founding, a peer with steps of 100 ms in admission, and the slow message.

## Tests that had not been seen to fail

A model undid each fix in a copy of c749b63, or of a commit shortly after it. These then failed: the tests of the silence timeout, long pauses, a backlog's stalls, a nearer detour, returned requests, a blocked loop,
a stalled replica, `COMMAND INFO`, a slow `WATCH`, an admin dial, "Sold out", the exit status of `status`, an impossible margin, overlapping imports, the alerts, redis-cli's key count, keep-alive bytes and an oversized token.

Three of them tested a function, and still passed once the product no longer called it. These new tests fail then: `TestMaintenanceEndsServiceOfStalledReplica`,
`TestChunkBehindFailingWritesSendsNoKeepAlive` and `TestRowStreamIncludesOversizedTokenOfEarlierRelease`.

## Changes from c749b63 to 9d3a90a

Read by a model that wrote none of these.

| Change | Verdict |
| --- | --- |
| `TestTombstoneInTheLastSecondOfAHoldDropsNoRefund`, `TestHoldFirstSeenAfterItsCounterEndedDoesNotRecreateIt`, `TestPipelineWaitsForBrieflySaturatedDetour`, `TestRetransmissionsOnLongLinksFailNoWrite` | Ordinary tests now, with the same workloads, and equal or stricter assertions |
| `server.TestConnectionCommands` | As strict. `CONFIG GET` now echoes the case of a name |
| `TestPayloadOfUnknownVersionStopsTheMachine` | As strict. It uses the next unknown version |
| Two mutations of rule T6 | They went with the sweep's record of sightings. Three cover the checks that replace it, and both tests remain |
| The mutation of a restarted voter's seal | It breaks the same rule, and names another test |

A model that tested the manifest's version 3 checked its change to `transfer.TestRestoreRefusesDamageAndKeepsWritesOfClients`. It is as strict: it still requires the refusal of the next version, now 4.

The tests that changed with [the check of settlements](../bugs/paused-coordinator-drops-refund.md) are as strict or stricter. Two expected failures became ordinary tests with exact replies, the unknown payload version is now 8,
and the other edits add an argument. Two mutations went with their code, and the three that replace them are caught. `TestProvisionalDeadlineOfRestartedNodeIsSettledOnTime` became an ordinary test with its bounds.

## Lossy links, WATCH waits and detours

A model that wrote none of 63256c3, e4eaa35, 5981dd6 and cb75140 found no loosened test. The server's test harness sets the new `WatchTimeout` to an hour, as it does the request timeout.
The simulator's random seeds draw no round trip above 240 ms and no retransmission. A temporary build with up to 600 ms and 8% loss passed 4,000 seeds.

## Restored checks and connection commands

A model that wrote none of ad8959a, 6619584, c3d8a7d and 5de29ba found no loosened test. ad8959a only adds checks and removes one case's exemption, 6619584 requires the refusal of the next version, and 5de29ba only renames.
redis-server 8.8.0 gives the reply to `CONFIG GET DATABASES` that c3d8a7d expects.

## Salvage, founding polls and retained epochs

A model that wrote none of 2a09a94, 5db4caf, 2b1455b, 9567e65, e66fcb4 and 3ddb2c2 found that they only add tests.

## Copied tokens and later holds

A model that wrote none of a6f0e1e, 4d42234 and 58f05d4 found that they only add tests and mutations, and that those mutations are caught.
Its own next change replaced `false` with `counter.isExpired(0)` in one of them, which would no longer compile. The same test catches it.

## Bursts on a detour

A model that wrote none of af6648b, fae0e90 and dd5aed9 found no loosened test. `TestPipelineOnASlowDetourGivesNoUnknownOutcome` moved onto a helper with the same rate, workload and three assertions.
c714861 and ca30844 only add tests.

## Past decisions, removed members and the limiter's model

A model that wrote none of ea25933, 375dce2, 328d923, e1b5f9f and 286d124 found no loosened test, and one weaker mutation.

- ea25933 and 375dce2 move test code into helpers, with the same steps and assertions. 286d124 adds two measurements that the limiter's model never reads.
- The condition in e1b5f9f's mutation is false for every deadline that is not negative, and the same test catches it.
- Since 328d923, "removed nodes of a lost cluster outvote the listed ones" removes two guards at once. Its earlier form passed the three tests of removed nodes, although that guard alone matters while listed nodes are down.
  That form is a mutation again, which the new `TestRemovedNodeOfLostClusterDoesNotOutvoteUnreachableNode` catches. The shared helper now returns its error, with the same check.
- Those three tests also pass without the condition `tally.conflicting == 0` of 375dce2, which has no mutation.

## Undoing the poll of removed members

A model that did not write 4fd8e3f found that it restores the six product files exactly as they were before a5d29d1. Its three deleted mutations changed only deleted code.
`TestRemovedNodesConfirmFoundingToSuccessors` keeps its scenario as a known issue, and fails on any other error. The four tests of a lost cluster keep their checks and pass eight seeds. So do the three scripts on real processes, once each.
The wait that returns is also that of 387382e, and two smaller changes avoid it.

## The seat map of `TestRecipes` (d080a4f)

Checked by a model that did not write the change. A wrong rule was replaced, and the new test is as strict as the documents allow.
No release's documents promise that `STALEGET` shows a write that was just acknowledged, or that successive maps are monotonic. The test requires everything that they do promise: all 5,000 seats at once from `MGET`,
each map at one position of the log, no error reply, and the last write within 5.5 s.

It failed with each of four faults in `GetSeatMap`: a missing last seat, sold seats shown as held, one omitted seat of a hold, and holds that never appear. Only the last needs the 5.5 s.
No other test expects `STALEGET` to show a write at once. `TestHandoverFailsNoCommandAndKeepsEveryKindOfRow` first waits for its keys at the reader's site.

## A crash at the reply, and expired tokens in copies

A model that wrote none of 417c204 and 3cc15e4 found no loosened test.

- The earlier set-up of `TestContradictedWriteHaltsAfterCrashAtItsReply` was wrong. Run again, no site served before the writer returned, and then all three converged with the write, so nothing was lost.
  The new one requires that the other sites serve first, and then that every site refuses a read and a write, also after a second restart. The earlier assertion remains for a power loss.
- `TestRule16HistoryIsComparedAfterManyEpochs` keeps its steps, and gains the check that the other sites serve.
- `TestCopiedTokenStaysExpiredAfterClocksThatWereAheadAreRepaired` requires the same reply, now as an ordinary test.

The new tests pass 20 runs, and catch the seven new mutations.

## A bulk load and the slowest site

A model that wrote none of 2046b4e and 2631245 found one loosened test.

- `TestSlowestSiteCommitsDuringABulkLoadElsewhere` had stopped checking its first four seconds, and allowed 10% of refusals afterwards. Both earlier assertions are back:
  no error but `-OVERLOADED` in the whole run, and no failure from the third second on. It passes 20 seeds, and fails without the detour.
- `TestBulkLoadLeavesTheSlowestReplicaAShare` keeps its load and its bound of 1 s, and measures 11 s without the detour. It now counts a start at any site, which is what a client sees.
  Its model forwards without delay and without the router, so only the simulation above covers those.

## The parameters of `replaceStoredValue` (b8aed36)

A model that wrote none of this change found it as strict as before. Every caller passed the two values that are now constants.
`TestStatusNamesHaltedReplicaUntilItIsRebuilt` damages another site with the same assertions, and fails if no halt is recorded.

## Keyless reads of a stable import (11f6c40, 3cc814b, 1345565 and 616767a)

A model that wrote none of these commits found no loosened test.

- The fake of `TestRule10KeylessReadWaitsUntilImportIsStable` now has its import just above the stable position, with the same assertions. The changed mutation still lets a keyless read take any executed import, and that test catches it.
- The three new tests of a wait fail without their fixes. The four simulated ones give their expected result on 20 seeds. 1345565 moves `TestSlotMoveOnLongLinksRefusesNoKeyCount` into helpers, with the same 160 reads and 512 slots.
- On real processes, no `DBSIZE`, `SCAN`, `STALEGET` or export was wrong during moves. That check failed a build without the import check, but not one that accepts an executed import above the stable position. Only the unit tests cover that difference.

## Elapsed counters, and deadlines in backups (7870d41 and 3c41c1d)

A model that wrote neither these commits nor the change to the transfer tests below found no loosened test.

| Change | Verdict |
| --- | --- |
| `command.TestRestoredProvisionalDeadlineIsOnTime` | As strict. Its loop moved into `settleUnknownStarts` with the same bound and limit, and its assertions are unchanged |
| `bootDelay` in the harness of `command` | As strict. It is zero in every earlier test |
| The mutation "an elapsed counter is dated before an earlier hold" | It still removes the wait for an earlier hold, and the same test catches it. The five new mutations are caught too |
| `transfer.TestTransfersFromAnOpenIntervalKeepEveryDeadline` | Stricter. It keeps every assertion, and now requires an interval of over an hour. Its earlier set-up is `TestTransfersAfterARestartWithSkewKeepEveryDeadline` |
| `transfer.TestSalvageAtAWrongWallClockKeepsEveryDeadline` | The same steps and assertions. `TestSalvageFromAnOpenIntervalKeepsEveryDeadline` adds the open interval |

The four transfer tests passed 20 runs on three cores, and 20 on two loaded ones.

On real processes, random holds under an open interval ran through random faults, restores and an upgrade. Logs and backups of both releases were checked with right clocks.
No key ended early, no replicas differed, and each refund reached a counter without a deadline exactly once.
Counters with a deadline [still lose refunds](../bugs/elapsed-counter-loses-later-refund.md#what-remains) under an open interval: those of 81 of 219 holds in one run, against 116 before 7870d41. The review found [one new case](../bugs/backup-reorders-deadlines.md).

## One master at a shard address, unsent replies, salvage times and the mutation runner

A model that wrote none of these commits found no loosened test. It also read 11f6c40 and 975bdb0, and agrees with the verdicts above.

| Change | Verdict |
| --- | --- |
| b7413be, `testShardAddress` | Stricter. A client without a library name must get the same errors, and a default client the exact keys |
| b7413be, `TestClusterClientFromBeforeTheUpgradeCountsKeys` | As strict. `DisableIdentity` gets it the same topology as before |
| b7413be, `checkOnceOrder` | Stricter. The default client must now pass, and both earlier cases keep their pipeline counts, without a library name. Its wait now accepts a master and a replica, which implies two masters only because `buildView` derives both topologies from the serving nodes |
| 1845022, `TestMisroutingLibraryIsShownOneMasterAtShardAddress` | A wrong rule was replaced. redis-py must be shown one master, and node-redis keeps the check of two |
| 3639c3b | It only adds a test and a mutation, which is caught |
| b1ade29 | Stricter. Two expected failures became ordinary tests, with the same steps and conditions |
| badb853 | As strict. A test must still pass on the original and fail on the mutant, both on one runtime. One of the twelve simulated mutations was run for this review, and is caught |

## Salvages of an abandoned restore and of a damaged log (44853fd and 40468b8)

A model that wrote neither commit found no loosened test.

| Change | Verdict |
| --- | --- |
| `transfer.TestUpgradedClusterWithAbandonedRestoreStaysReadable` | One requirement changed: the salvage now needs `--partial-restore`, and must refuse without it. Otherwise stricter: it restores the result, reads the client's write, and checks that clients stay refused |
| `nodesim.TestSalvageReadsIntactStoreWithDamagedLog` | Stricter. The expected failure became an ordinary test with the same damage, and repeats the salvage after a restart |

The five new or changed tests gave their expected result in 20 runs on three cores, which other clusters loaded for part of that time. The review confirmed [one new bug](../bugs/salvage-without-slot-zero.md).

## Intermittent tests and repointed mutations (34051f2b to cc19736e)

A model that did not write them found three changes looser than necessary, and one call that had lost its test. It corrected all four.
Each of the eleven changed or repointed mutations that it ran is caught.

| Change | Verdict |
| --- | --- |
| 34051f2b, `make test-all`, and a62aee73, the builds of the upgrade tests | As strict. The same tests run with the same limits and loads, with less competition for the processors |
| adecc8ba, "an export judges a counter by its stored deadline" | Weaker. The new mutation breaks `RebaseDeadlines`, but its test passes if the export no longer calls that. `dataserver.TestExportOmitsRefundOfCounterThatAnAcceptedStepHasEnded` now fails then |
| adecc8ba and 8ff99cab, the malformed store | Stricter. The same mutation meets a new assertion, which a delay cannot fail. A delay of over 2 s could let the mutant pass that assertion |
| 24ad5322, `expectRemainingTime` | The earlier test was wrong by rule T14. The new one repeated the `SET` after any error, and now does so only after that rule's refusal |
| 4518cd97, `TestProcessorCountFollowsResize` | As strict. The set-up missed a thread. The expected count and the 10 s are the same |
| bfcfbcee, the mutations of the planner and the sweeper | Stricter. The same mutations meet deterministic tests with a control case each, and the earlier tests still run |
| bfcfbcee, `TestJobFinishesAtNextCoordinator` | Its fault is stricter, but every timeout had doubled. Each is a minute again, unless an additional change of the coordinator restarts the watchdog |
| 49b03650, two tests of stale reads | As strict. The product promises the order, and no number of steps. The steps are bounded by the queue's length |
| da48a5ec, the proxy before Redis | As strict. The connection still breaks, and the expected error is the same |
| 95eb8bda, `readReply` | Weaker. It repeated a read after any error, also `-ERR` or a closed connection. It now repeats only after `-NOQUORUM` and `-OVERLOADED`, and the first value counts as before. The two idempotent batches are as strict |
| f8b7797d, `TestRepliesOfPartsAreMerged` | As strict. Only cluster version 1 divides a `DBSIZE`, and new tests require the cut in version 2 |
| f8b7797d, "KEYS and DBSIZE read no cut" | The router now enforces that rule, and has mutations for it. The earlier mutation is renamed for what it still breaks, and its former test still runs |
| 7348b838, f2e8fce1 and cbf889af, the tests of token horizons | Stricter. Two expected failures became ordinary tests that require the first reply. The other edits follow a changed type and row version |
| f2e8fce1, "the start time dates the tokens" | The same mutation, now caught by the unit test of the function that it changes. Its former test still runs |
| 035fb210 and b70ecc04 | No earlier test is looser. The test and mutations of the truncated push went with its code, and its bug has expected failures |
| cc19736e, `TestRestoreToATimeHasEarlierWriteAtHigherPosition` | Stricter. The expected failure became an ordinary test with the same check, and remains for cluster version 1 |
| 1ab9d46e, 6dba7ee1, c1cb5475, be273cce, 1e8acf9a, 406e443a and b7527e58 | They add tests and mutations. The changed helpers keep their steps |

The new tests of phpredis and ioredis send some commands once to an idle cluster, so a refusal by a starved node would fail them. The review found no other race in them.

## Those corrections, and the tokens of a restore (f888c289, and aceecb10 to e855d41d)

A model that did not write them found one lost case, and added a test for it. Each of the eleven new, changed or affected mutations of tokens that it ran is caught.

| Change | Verdict |
| --- | --- |
| f888c289, `expectRemainingTime` and `readReply` | Stricter. The first repeats its `SET` only after the refusal of rule T14, and the second fails at once on any error but two refusals |
| f888c289, `TestJobFinishesAtNextCoordinator` | Stricter. It waits a minute instead of two, unless it sees another change of the coordinator, which restarts the watchdog |
| 28fb8646, `TestCopiedTokenIsValidOnlyUntilItsDeadline` | The earlier test was wrong for cluster version 2: it required a restore to drop a token by the lower end, which made `ONCE` run twice. Its assertions remain for version 1, and follow the sweep in version 2. But version 2 lost the case before the deadline, which `TestRestoredTokenSurvivesSweepsBeforeItsDeadline` now has, with sweeps |
| aceecb10, "the age of a backup counts toward a retention" | As strict. A restarted retention no longer depends on that age, so the same mutant is renamed, and caught by a horizon. Its former test still runs |
| 80c9bc08, "a slot move judges a token by the lower end", and e855d41d | As strict. They follow the edited lines, and keep their tests. The first mutant also changes a restore, which its test does not run |
| 5328012d, `TestRestoreThatResumesAfterAJumpKeepsToken` | Stricter. The first run can no longer read a row, so the resumed one must write the token. The expected reply is the same |
| c859c99a, the salvage with a dropped token | As strict. The case moved to the test that its mutation names, with the same steps and reply |
