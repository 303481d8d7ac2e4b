# The window, redirection and reads from disk

A model that had not written [the window](../design/flow-control.md), [redirection](../design/slow-replicas-keep-voting.md) or [the reads from disk](../design/cold-reads.md) compared their tests with 06045ccd, and tried them on real processes.
Unless stated, three sites were 100 to 200 ms apart. They ran on two to four cores of a machine with a load average of 60 to 120, so only large effects show. Most trials ran once, and only the last three rows of the trials had the window's final rules.

## Finds

| Find | Repeated by | State |
| --- | --- | --- |
| **A closed-loop bulk load was refused if its workers started over several seconds.** The rule for a rising demand took it for an open loop, and shedding lasted as long as the load | 48 workers that start within 4 s, each with batches of 1,000 `SET`s: 670,000 refusals in 5 s, and none at 06045ccd. Over several sizes, 3 of 9 runs had refusals, and none of 6 at 06045ccd. Two of three loads that started at once had refusals too, at the queue's limits, so the loop model decided it: 0.4 s of work was refused after a ramp of 4 s, and not without one | Fixed: that rule is deleted. `TestClosedLoopIsSlowedDownWithoutRefusals` |
| **Pipelined reads of evicted keys are refused on an idle cluster.** `wouldOverloadDisk` refuses at once, although the client waits and its deadline is far | 300,000 keys of 200 bytes and a cache of 16 MiB. Two connections with batches of 5,000 `GET`s had 13 and 16% refused, and none at 06045ccd or with a large cache. One such connection had none, nor had eight with batches of 500 | Fixed: the read [waits in the admission queue](../design/stable-overload.md#reads-that-wait-for-the-disk). `TestReadOfAnEvictedRowWaitsForAShortDiskBacklog` |
| **After stalls of 6 s, pipelined carts stay refused.** `auto` has then chosen delegates, at whose sites [a cart cannot follow a write of its connection at once](../bugs/carts-get-noquorum-with-a-majority.md) | Three nodes a site, and one at each stalled for 60% of the time. Five connections each send a transaction on two slots, and `INCR` and `GET` of its first key, 50 times a second. Over half was still refused 16 s after the stalls, at 2.5 s a reply. Without stalls nothing was refused, and under the preset `advance-close` three commands | Open, without a test. 06045ccd has it too. The cause is inferred from those controls |

Once a closed loop that retries at once has started shedding, as by exceeding the queue, it keeps it going. 06045ccd behaves likewise with a hot slot.

## Trials without a find

| Trial | Result |
| --- | --- |
| Pipelines of `INCR` and `GET`, carts, reads at other sites, `MGET`, `DBSIZE`, `BLPOP` and a subscriber, while a node is stalled for 85% of the time in three phases | 9 redirections. No error, reordering, stale read, lost element or lost message |
| The same while another site is killed and restarted | 13 redirections. 66 of 17,500 commands were refused, and none was wrong |
| The same with three nodes a site, one of each stalled, and `shard_topology = "owners"`, through client addresses | 22 redirections, and one refusal. 06045ccd refused 255 commands, and gave 4 `-UNKNOWN` |
| Seven sites with two stalled, and a recorded history of 98,150 attempts, on starved processors | 58 redirections. Every check of safety held. A quarter of the attempts failed, 247 with `-UNKNOWN` |
| A site is cut off or paused for 0.22 to 0.45 s, or killed and started at once | No error, and no write lost or repeated. The slowest writes are those of 06045ccd, except at the site itself after 0.22 s: 0.69 and 0.86 s against 0.37 and 0.61 |
| `backup`, `verify` and `status` at a node that redirects at times | They succeed |
| One site of this release beside two of 06045ccd: an overload with carts, and then a light load while the new node stalls | Only `-OVERLOADED` in the overload, and no refusal after it. `verify` passes |
| Refunds after a spike; an overloaded sweep's coordinator or leader; short pauses; slow syncs; an overload of seven sites; an upload over a slow link; relays; a blocked worker; carts beside a failed node; a catch-up under scripts | The scripts of those earlier bugs pass. Refunds were at most 1.5 s late a minute after the spike |
| A starved replica of three | No error elsewhere. Beside other load on the same four cores, the healthy sites refused 103,632 commands |
| A hot slot with 48,000 writes in flight, and then a burst of 10,000 | No quiet write was refused, at a median of 0.14 s, and none of the burst. 06045ccd gave the same |
| Sixteen values of 1 MB in flight, beside quiet writes | No error. The slowest quiet write took 0.67 s, against 0.48 |
| 200,000 holds with one deadline, loaded by eight connections in transactions of 8,500 commands | No error, and all refunds after 11 s; 06045ccd needed 29 s on busier cores. Before the final rules, the loading was refused in two runs of two on starved cores. Its loading alone was refused in one run of two by either release |

Limited bandwidth was tried only through the script of the upload.

## The changed tests

No mutation of these mechanisms was deleted. `test/faults` has no changed limit, timing, workload or seed for them. These checks had been lost or loosened, and pass as restored:

| Was | Restored as |
| --- | --- |
| `TestOverloadOfAllSitesCausesNoFallbackRoute`. Its replacements gave the redirector fixed delays, and not those of a window | `TestOverloadOfAllSitesCausesNoRedirection`, with the same loads. It fails without `peerFactor` and `congestedHopDelay` |
| A loop that is preempted for 90% of the time keeps its limit. The replacement had 30% | `TestLoopThatCatchesUpAfterEachPreemptionKeepsItsWindow` |
| A p99 of 350 ms at 0.9 of the capacity after slow links | `TestRecoveryAfterSlowLinksDoesNotOvershoot`, with equal sites |
| `TestSaturationOfAPeerDoesNotMakeAnIdleReplicaBusy` | `TestSaturationOfPeersDoesNotMakeAnIdleReplicaSaturated` |
| Delays of 100 ms at peers or links had become 500 ms, and slow syncs of 60 ms had become 120 ms | `TestEachDelayShrinksTheWindowUntilItEnds`, `TestMajorityKeepsServing` |
| `TestFailoverAndPauseDelayNoStart` discarded the waits during the failover | It counts them |

`TestBusyShareCountsRunsAndLateWakeUps` and `TestBatchingIntervalFollowsLoad` together have the phases of `TestBatchingIntervalFollowsContention`, within tighter bounds. A busy process now batches by design, which that test forbade.

These are looser, and cannot be restored without the deleted mechanisms:

| Test | 06045ccd | Now |
| --- | --- | --- |
| `TestPausedSiteVotesAgainUnderOverload` | Ready during an overload of 29 s | Votes during one of 21 s, and is ready 5 s after it. That is a known issue |
| `TestLongLinkDelayLowersTheRateOfStartsWithinTwoRoundTrips` | No start after one interval | A third of the starts after two round trips |
| `TestEachDelayShrinksTheWindowUntilItEnds` | Own steps of 100 ms; recovery within 2 s | 500 ms; 3 s |
| `TestSlowestSiteCommitsDuringABulkLoadElsewhere` as the only test of that case | A model also required a start at the slowest site in every second | Refusals are unbounded in the first 4 s |
| `TestStarvedReplicaThatHasLostItsVoteDelaysNoOtherSite`, and the stutter tests | A learner period | The outcome at other sites. No command is submitted at a redirecting site in the protocol simulator |

The first of these weakens a promise. Fault tolerance returns sooner, since the vote is required after 12 s instead of 20. But the site's clients keep a further hop, and `safe-to-stop` does not count the node, for as long as the overload lasts.
