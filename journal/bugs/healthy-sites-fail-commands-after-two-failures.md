# Healthy sites fail commands when two other sites fail

**Found** by the recorded histories of a model's checker, as `majority-commits`: 60 commands at 5fc3621d, while two sites were paused. That history was not kept.
Two further runs, with 14 rounds of pauses and kills, had 137 such commands in three rounds. They have two causes. No answer was wrong.

## A site that loses its delegate used a fallback route

**Symptom.** Mumbai's node was killed, and Tokyo's a second later. Clients in Singapore got `-UNKNOWN`, and `-NOQUORUM` behind that. Their replies came at the router's deadline, which shows a failed link.

**Cause.** A replica stopped serving as soon as its delegate was disconnected. Its router sent every command to the nearest other site, and lost those that were there when that site failed.
If both sites pause together, the second is chosen before it counts as silent. [The earlier fix](detour-to-silent-site.md) avoids only sites that already do.
The logs of those runs do not name the delegates, so that Mumbai was Singapore's is an inference. The node simulator shows the mechanism.

**Fix.** Such a replica needs only the next epoch, which has no delegates and is already being chosen. It keeps its requests, and counts as serving for its router, for the five rounds of a failover. After that it sends them elsewhere, as before.

**Cost.** Where the nearest site had no delegate, a write on the fallback route could commit before the new epoch. It now waits for that. The node also stays ready meanwhile.

**Test.** `nodesim.TestPausesOfLeaderAndNearestSiteFailNoCommandElsewhere`. In one seed it had 20 `-UNKNOWN` and 10 `-NOQUORUM` at the three other sites before the fix.

## A split vote waited for the whole stall timeout

**Symptom.** Tokyo and Singapore were paused. Milan and Ireland refused transactions' keys with `-NOQUORUM` for half a second. One partition's log has the epoch without both after 0.8 s, and the census of the previous one only after 1.6 s.
Its partners had waited over five rounds for an input by then, which counts as an outage.

**Cause.** A split vote [shortens the stall timeout](failover-from-two-silent-sites-takes-a-second.md) only while its site counts as failed. The epoch that drops the site ends that, and restarts the timeout.
In the node simulator the short timeout expires 0.4 to 0.6 s after the pause, so the new epoch can win that race. That it did so here is an inference from the times.

**Fix.** An epoch with a split vote is sealed at once if a successor has dropped one of its voters. Nothing else can decide that proposal.

**Test.** `replica.TestSplitVoteIsSealedAtOnceAfterItsFailedSiteIsDropped`. A search of 24 simulated pauses under transactions on hot keys did not hit the race.

## A repeated read that ran out of time blamed the majority

**Symptom.** With both fixes, the same 14 rounds had 6 such commands, all on one connection. While three nodes were down, a read-only script on hot keys took 2.7 s, and `MGET`s behind it got `-NOQUORUM` after 2.91 s.

**Cause.** The router turns a late `-OVERLOADED` into `-NOQUORUM` if the request has waited for a route. It counted that wait from the command's arrival, so every later step of a read across partitions seemed to have one.
A read that was too late for its repetition got `-NOQUORUM` too. The history fits the first, but does not prove it.

**Fix.** The wait counts from the time at which the request joined its flow. Both cases get `-OVERLOADED`. The delay itself is the [backlog of row O4](carts-get-noquorum-with-a-majority.md#what-remains), and remains.

**Test.** `router.TestRepeatedReadThatRunsOutOfTimeGetsOverloaded`.

## A transaction whose offer timed out blamed the majority

**Symptom.** At 7bef6b06, with local reads, a pipelined transaction in Milan got `-NOQUORUM` after 1.79 s, while a node in Ireland was paused. Slots were moving, but not its two.
Other clients used its keys meanwhile, so no suspended proposal blocked them. One of its partitions was failing over, and another transaction on the same two took 1.8 s in Tokyo.
Milan's node of that partition was probably starved too, since its other partition dropped it although it was not paused.

**Cause.** A replica returns a piece after five rounds without its partner's offer, with `-NOQUORUM` as the reply if it cannot run again. The router sends it again once its flow has drained.
From 1.7 s on, the replica on another node refuses it as too late, and the router replaced that `-OVERLOADED` by the earlier `-NOQUORUM`. From 1.9 s on, the router refused it in the same way.
The logs name no refusal, so this path is an inference from the code and the time. The node simulator shows both variants.

**Fix.** If the client's site serves every participant, both when a piece is returned and when it is too late, the reply is `-OVERLOADED`. So is that of the requests that have waited behind it.
The transaction is still refused, since a later start would risk `-UNKNOWN`. The cost is one comparison for each reply.

**Tests.** `nodesim.TestCartsWhoseOffersTimeOutGetOverloaded` cuts the link between two partners at one site, and had 20 `-NOQUORUM` in 20 carts. `router.TestLateReturnedTransactionGetsNoQuorumOnlyIfAParticipantDidNotServe` has the outages too.

**Failed attempts.** Pauses alone gave no such refusal in about 100 simulated seeds. Those had one or two failovers of the partner, combined with jitter, a backlog of its carts with a third partition, that partition's outage, or local reads.
So why the offer was late in that run is unknown. Rule X1 delays it until the earlier epoch is stable, but suspension bounds that to about a second after the failover.

## A pipeline stayed on its fallback route

**Symptom.** A run with the code of aa3fcb6a, on eight cores beside the tests of CI, had 51 violations. A write at one node of Singapore got `-UNKNOWN` after 3.2 s, and the commands behind it `-NOQUORUM`.
It was sent 0.2 s before Tokyo and Mumbai were paused. That history was not kept, but its schedule restarts Singapore's other node in the round before.
One of eight runs of those two rounds on busy processors had the same symptom, with a log of the lost writes.

**Cause.** A connection's requests [follow its transaction](../design/transaction-routing.md#order-on-a-connection) to another site. They did so until that was answered, even if their own site served again.
In that run, a transaction on hot keys was sent 0.05 s before the restarted node served, and took 0.9 s. The pipeline behind it still went to the other site, which was then paused.
Of that node's connections, only two had errors, and both were continuous pipelines.

**Fix.** Requests follow a transaction only while their site does not serve all of its participants.

**Cost.** A request that would have followed now waits until its connection's earlier ones on the fallback route are answered. That wait came after the transaction's reply before.

**Tests.** `nodesim.TestPipelineLeavesItsFallbackRouteOnceItsSiteServes` had 7 to 15 `-UNKNOWN` and 18 to 23 `-NOQUORUM` in each of 12 seeds, and has none in 48.
`router.TestSessionFollowsItsTransactionOnlyWhileThatNeedsAnotherSite` covers plain writes too.

## What remains

A run at b3eae2bc, on five cores of which one also ran a compiler, had 33 violations with local reads. In the one round that was examined, transactions on hot keys already took 2 s before two sites were paused.
With the failover, the writes behind them got `-UNKNOWN`, and reads `-NOQUORUM`. That matches the [backlog of row O4](carts-get-noquorum-with-a-majority.md#what-remains), which has expected failures.
In a rolling restart of that run, replicas stood by as slow, and healthy sites had errors too. Those are not traced.

A write that is on a fallback route when that site fails still gets `-UNKNOWN` at its deadline, and the commands behind it on its keys get `-NOQUORUM`.
On busy processors that needs no fault at the client's site. A stall of over 200 ms takes its replica out of service, for about a second if it loses its vote, and for longer after an earlier failure.
In the node simulator, stalls of 400 ms had 6 to 58 `-UNKNOWN` in 300 writes if Tokyo and Mumbai paused within a second of them. Stalls of 190 ms had none.
Expected to fail: `nodesim.TestPauseOfFallbackSiteAfterAStallFailsNoWrite`. Its control is `TestPauseOfNearestSitesWithoutAStallFailsNoWrite`.

**Failed attempt.** A replica kept its requests for five rounds after a stall of its own, like one that has lost its delegate. That removed the errors after a first stall, but raised its slowest write from 0.6 to 1.4 s.
After a restart in the same minute the replica returns a second later. A write then got `-NOQUORUM` in five of eight cases, and a later pause gave 32 `-UNKNOWN`.
A fix needs a forwarded write that its own site can identify in the log, as with a delegate. That changes the protocol, and was not built.

Four more of those eight runs, in which two or three clusters shared six busy cores, had violations away from the pauses. One also had four replies after more than 4 s.
In the one that was examined, three nodes were down, and other voters repeatedly lost contact with their majority for about 0.1 s. Transactions across partitions then timed out.

One run of the whole script at c1cb5475, on six shared cores, had no violation in its pauses. With local reads it had 20 `-NOQUORUM` in Canada and Milan, from 3 s after the last of three nodes was killed.
Canada kept its votes, and transactions on hot keys took 2 s there, which again matches row O4.
