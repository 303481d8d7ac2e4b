# Steady routes and epochs beside slow replicas

## Problem

On [35 shared machines](../reviews/write-phases-at-full-size.md) with a tenth of carts, a write through a client address spent 212 ms in routing and 288 ms behind earlier replies, against 8 and 8 without carts.
Partitions had up to 13 epochs in 25 s without a fault. The nodes' logs and samples of three runs showed five causes:

| Cause | Evidence |
| --- | --- |
| A connection changed sites for each cart with a slow participant | Its other commands followed the cart only until its reply. At about one such cart a second on each connection, it drained twice a second |
| Most redirections followed a burst | Healthy nodes have a backlog of 200 to 700 ms for about a second, every few seconds. In many of the 120 episodes that I read, it was below 20 ms at the next sample. Later bursts then restarted holds of 8 and 32 s |
| The coordination moved at each redirection, to the next site in order | One partition had six coordinators in 18 s |
| The planner followed noise | 203 of 261 epochs at one site had the planner's reason, which includes those changes of coordinator. Many predicted a gain of 2 to 5% |
| Each switch paused all transactions | Rule X1 waited until the offering replica had executed the old epoch, which took its whole lag of 300 to 600 ms |

Eleven replicas also became learners, one of them on a healthy machine 0.9 s after its redirection. The log did not name the cause.

## Design

| Rule | Where |
| --- | --- |
| A session whose transaction needs another site stays there while it has requests in flight, for up to 3 s after the last such transaction | `router/affinity.go` |
| Routers advertise each replica's mean delay, which is at least 400 ms while it limits its clients. A site costs its round trip, the participants' delay, and that of its slowest replica | `selectCheapestSite`, `selectFallbackLink` |
| A pipeline may use a redirecting replica whose delay is below 600 ms, if no site is clearly cheaper | `canFollowAffinity` |
| The first 1.5 s of a backlog neither start a redirection nor restart its hold. The hold is 1 s beside congested peers | `liveness.Redirector` |
| A slow replica that refuses commands beside uncongested peers redirects | `measureBacklogDelay` |
| Only a site that has not redirected for a minute takes the coordination over | `getSteadySites` |
| A redirecting voter that no write needs is no learner for its links, and its links limit nobody | `isDispensable` |
| With transactions, the planner ignores stalls and needs a gain of 15 ms | `GetSynthesisInput` |
| An offer waits only until the earlier epochs are decided, if their pending proposals have lower timestamps. The proofs already had that case for suspended proposals | `isAboveEarlierEpochs` |
| A command that waited too long behind a loaded route gets `-OVERLOADED` instead of `-NOQUORUM` | `recordDrain` |

Replies are in order. So a connection that has any command at another site already has that site's latency, and moving its other commands costs only their forwarding.
A connection that waits for each reply has no affinity, and only its affected commands move.

## Measurements

The node simulation has carts in a tenth of the holds, random client addresses, three or four connections for each node and class, and one seed. Pairs are the writes' mean / p99 in floors. Epochs include each partition's first.

| Case | Before | The first eight rules, without the fifth |
| --- | --- | --- |
| 5 sites of 3 nodes, three stalled for 60, 60 and 30% | 1.96 / 7.6; 10 epochs | 1.78 / 4.7; 4 epochs |
| 3 sites of 3 nodes, one stalled at each | 3.21 / 8.0; 8 epochs | 2.73 / 8.5; 4 epochs |
| 5 sites of 3 nodes, one 3.7 times slower, and all others that slow for 0.8 s in every 8 | 3.06 / 12.4; 14 redirections, 8 epochs | 2.15 / 8.6; 1 redirection, 4 epochs |

| Overload, 5 sites of 3 nodes | Before | Also with the last rule |
| --- | --- | --- |
| Two slow nodes, and bursts | 405 `-NOQUORUM`, 108 `-UNKNOWN`, 17 epochs | 75, 99 and 7 |
| Three stalled nodes | 266, 199 and 17 | 43, 138 and 7 |

The second table also includes the relays of verdicts. The remaining `-NOQUORUM` were nearly all behind an unknown write on the same connection. I did not measure the rules one by one, and the offers' rule only by `TestRuleX1OfferFollowsADecidedEpochOnlyAboveItsProposals`.

On real processes and an idle 32-core machine, with the generator of seat holds and the stalls of the earlier entry. Runs take 20 s, of which the last 10 count.
The rows without a figure for before were not run alternately, and include the other changes since the full-size runs. In one of their three rounds the machine waited 309 CPU seconds for its host; those runs are marked *.

| Case | Before | Now | Target |
| --- | --- | --- | --- |
| 35 nodes, six stalled, client addresses, a tenth of carts; three alternating runs of the second column above | 2.03 to 2.11 / 5.5 to 5.7; 9 or 10 new epochs | 1.73 to 1.74 / 4.7 to 5.6; 1 | 1.5 / 3.5 |
| The same with all rules | | 1.77 / 4.2; 7.0 / 19 with refusals* | 1.5 / 3.5 |
| The same without carts | | 1.46 / 2.6 | 1.5 / 3.5 |
| At the owners: without carts; with them | | 1.48 / 3.3*; 1.48 / 3.7 | 1.2 / 2.3 |
| Seven nodes at three shares, three stalled | | 1.89 / 4.7, 1.93 / 5.3, and 2.99 / 13.4*. The first two refused 100,000 to 120,000 commands, with about all writes answered after the warm-up | 1.45 / 3.0, none refused |
| A site is killed at one share of `booking.json`: the slowest write elsewhere | | 313*, 337 and 313 ms | 400 |
| The same beside nodes stalled for 25, 16 and 10% | | 389*, 718 and 432 ms | 700 |

What stands in the way:

- **At three shares the stalled nodes have no reserve.** The one stalled for 50% cannot execute the load, and becomes a learner for its memory. The one stalled for 25% keeps serving at about 245 ms. Two such clusters on that machine at once refused 15 to 33% of the writes,
  in either build, and the run that lost its processors 6%. I infer that the earlier run with 24% refused was such an overload, since its CPU figure was high too.
- **A hop costs about as much as it saves.** Tokyo's writes take about 250 ms through Singapore, against its floor of 128, and with carts all of its connections follow. That alone adds 0.13 floors to the mean of seven sites.

On 35 shared machines with a tenth of carts at the owners, one run of 67 s with all rules and the other changes had 3 `-NOQUORUM`, 19 `-UNKNOWN`, no learner and 1 to 3 epochs a partition. It still refused 13% for lack of CPU, and routing took 39 ms.

## The recorder

Its epoch a second after the round of moves comes from slot migrations, which the logs show to the end of the run, also at 06045ccd. The ten `-NOQUORUM` after Tokyo's cut did not recur in eight cuts during a migration, six of them with local reads.
One of them came after 1.97 s, when the router refuses a command that has not started. So a drain or rule X1 is my guess, and nothing confirms it.
06045ccd had no violation in its two cuts. Both builds violate `majority-commits` while other work starves their cores.

## What failed, or was not built

- **Routes by key.** A command could change its route at once unless it shares a key with an outstanding one. Its reply would still wait for the old route's, so that saves at most one latency at each change, and changes are now rare.
  It needs two flows for one session and partition, which the holds, the spanning reads and the recovery of a link all exclude.
- **A higher threshold for all slowness** would have delayed the redirection of a replica with steady stalls from 6 to 37 s, by calculation. Only a backlog comes in bursts.
- **Comparing with the cheapest peer's own backlog** made equal replicas redirect in an overload, since the lowest of six noisy values is low. It counts as at least the median.
- **Dividing sessions between two sites by the ratio of their costs** sent half of them to a site with a slow participant. The difference now counts.
- **Sweeping at a successor without an epoch.** Some jobs of the sweep need the coordinator, and so do migrations, which a slow replica should not run.

## Tests that changed

| Test | Now |
| --- | --- |
| `liveness.TestOnlyALastingOrLongBacklogMovesClients` | Both durations at 300 ms are 1.5 s longer, which is the new rule |
| `router.TestTransactionFindsASiteWhileEachHasASlowReplica` | The other sites are 60 and 200 ms away instead of 1 ms and 1 s, since distance now counts. It has the same expectations, and two more cases |
| `router.TestSessionFollowsItsTransactionOnlyWhileThatNeedsAnotherSite` | The own replica has a delay, without which the choice by cost hides one mutant |

## What remains

- **Writes that a replica has started when it becomes three times slower get `-UNKNOWN`.** They are committed, and it executes them after their deadline. A peer has their replies sooner, but discards them.
  A redirecting replica could ask a peer to keep the replies of its stream, which must be matched across epochs. For writes with a token, a [duplicate](lost-writes.md) after 1.2 s would do.
- **A site that needs a snapshot votes only after it,** and a replica that is seconds behind catches up only when the load falls. See [the earlier entry](slow-replicas-keep-voting.md#what-remains).
- Without transactions the planner still follows stalls: two or three switches a partition in 20 s beside six stalled nodes, and more in a preload. Whether its delegates gain anything beside redirection is not measured.
- While most peers are congested, a slow replica does not redirect, and its site gets a smaller share.
