# Writes took over a second when two sites were cut off

**Found by** `TestFault11MinorityRefusesUntilPartitionHeals`, for about one seed in thirty.

**Symptom.** Writes at the five other sites took up to 1,086 ms, against a limit of 900.

**Cause.** The last proposal of a cut site had reached one survivor. The survivors' votes on it were split, so only a seal could decide it.

| Delay | Fix | Slowest write |
| --- | --- | --- |
| Data queued on the two cut links, which counted as slow links. That suspended the relay of a stopped site's last data | The relay is suspended only by a queue to a site that still sends, or if those are no majority | 923 ms |
| The short stall timeout applied only once the frontier had passed the proposal, and that advance restarted it | It also applies to a failed origin's proposal that all survivors' votes leave undecided | 800 ms |
| The links counted as slow for another second, so flushes were rare and stamps waited for probes | That ends when the only sites with a queue are dropped | 753 ms. Another seed went from 901 to 815 ms, and most from about 600 to 480 |

**Tests.** `replica.TestQueueToStoppedSiteDoesNotPreventRelayOfItsData`, `TestSlowLinksEndWithTheOnlySiteThatHadAQueue` and `TestSplitVoteOnProposalOfFailedSiteShortensStallTimeout`.
