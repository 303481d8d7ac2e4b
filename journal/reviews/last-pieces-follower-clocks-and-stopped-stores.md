# Review of five fixes for backups and salvages

A model that had written none of 01c4ddec, b7b68a19, 9f716175, a30372c7 and 1651b592 tested them at 1651b592, on real processes and four cores of a busy machine. It found no regression, lost write or wrong answer.

## The reply after the last piece (01c4ddec)

"Reverted" is the same build with the earlier `transaction.go`.

| Case | Result |
| --- | --- |
| The original script, with log writes of 90 ms at the intact partition | No acknowledged increment was missing in 2 runs. Reverted, 11 were missing in 1 run |
| Pipelines of carts, scripts, tokens and reads, under pauses, kills, stops, cuts and lost majorities: 10 runs, 172,611 operations and 141 faults. Five runs moved slots, one mixed in 05be01f4, two had local reads, and one had seven sites | No partial, lost or repeated write, refused write with an effect, wrong `RESOLVE` or cycle in the order. `verify` passed |
| `BLMOVE`, `BLPOP` and watched transactions across partitions, under 44 pauses and kills | No member was lost or delivered twice, and no update was lost. The slowest reply took 3.4 s |
| 20 pauses of a partner node under pipelined carts | 91 `-UNKNOWN` and 1,125 refusals of 17,173. Reverted, 89 and 1,147 of 17,163 |
| 16 clients with one cart in flight each, without a fault | A median of 112 ms. Reverted, 108 ms, in a simultaneous run |
| The same while the disk of one node at their site hangs | All succeed, and those in flight take up to 3.2 s. Reverted, the slowest took 2.0 s, and 15 or 16 got `-OVERLOADED` |

Some replies took over 4 s, up to 7.8 s, also when reverted. In a further run that recorded their nodes, all came from nodes that were themselves targets of the pauses. The slowest at the first node, which was never paused, took 3.2 s.

## Followers and cuts (b7b68a19)

One client incremented keys of all partitions in turn. Each `restore --until` had to be a prefix of its writes, between its requests and replies by the true time.

| Case | Result |
| --- | --- |
| One of two or three partitions 2 h ahead, 2.5 s ahead or 60 s behind, with paused and killed nodes, a paused follower, or `--address` in that partition | Every restore was right. With 05be01f4 and 2.5 s, 5 of 5 were wrong |
| One node an hour off, also while another is down | Every restore was right |
| A partition's clocks step while it is followed, at once or by reboots | Exit 1 with "a step of the wall clocks". The covered times restore correctly, and later ones are refused |
| 47 exports at round trips of 60 and 600 ms, most with a paused node, site or partition | Each was a prefix. Four cuts were seen to be repeated, for a paused partition at 60 ms. None was at 600 ms, with all clients at the site of `--address` |

If `--address` is in the partition that is ahead, the line "wrote the backup ... at" has that partition's time, although the coverage has the median's.

## Stopped stores, moving slots and the manifest

| Commit | Case, under checked transactions | Result |
| --- | --- | --- |
| 9f716175 | A page is malformed at all three replicas | At most two restarts a node, and a salvage exits 0. After the files were corrected and the nodes restarted, every acknowledged write was present |
| | It is malformed at one, while a second site is down. Then that node reboots, is replaced by `reconfigure`, or runs 05be01f4 for 10 s | Every acknowledged write was present, and `verify` passed. 05be01f4 restarts repeatedly, as before |
| a30372c7 | 53 salvages during slot moves, without clients | Each had all 3,000 keys. No control was run |
| 1651b592 | A follower spans a rolling upgrade from 05be01f4 and its finalization, with a refund to a fraction | A copy from before the finalization restores into 05be01f4. The later backup is refused there, and restores into version 2 |

In one run the background comparison found the malformed page while the second site was down. Both remaining replicas halted, as documented for a tie.

## Tests

`internal/backup/...`, `internal/frontend/router` and `test/cli` pass. So do 19 original scripts; two of them need `--split-transactions`, as [before](operator-tool-fixes.md).
Both tests of 1651b592 fail without their line of the fix, and the mutation of rule X25 is caught.

| Changed test | Verdict |
| --- | --- |
| `TestAnsweredTransactionBlocksNoKey` | As strict. It still requires `+OK` and the dispatch of the next write in both orders, and a new test requires the wait |
| `TestStoresDivideTheCache` | As strict: the same assertion, after the eviction's lock |
| `TestSalvageHasOtherKeysIfEveryReplicaLacksAPage` | Stricter in its data, since it restores and reads three keys. It watches restarts for 4 s instead of 60 s, but first requires two stopped replicas |
| `TestRestoreToATimeHasAPrefixOfUnrelatedWritesAlthoughClocksDiffer` | Stricter: exact counts, for two skews |
| `TestBackupCutHasAPrefixOfUnrelatedWritesDuringAPause` and `...DuringAFreeze` | The same condition for one pause. The second is no longer an expected failure |
| `TestSalvageHasTransactionThatTheLostPartitionAcknowledged` and `TestFollowerCoversWriteWhileClocksOfAnotherPartitionAreAhead` | The same checks, no longer expected failures |
| `TestRestoreRefusesRefundToFractionUnderClusterVersion1` | The same commands, in a helper |

## Not tried

- A freeze of clocks, which a signal cannot cause, and a wrong clock at the follower's own machine.
- A follower whose first comparison of clocks fails.
