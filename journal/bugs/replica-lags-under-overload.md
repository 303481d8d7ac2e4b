# A returning replica does not catch up while its processor is overloaded

**Found** by a model that tested the cluster under load.

**Symptom.** In the node simulation, five sites with one core each get about three times the load that they can serve. One is paused for 12 s.
In two of two seeds it was not ready in the 54 s until the overload ended. No answer was wrong, but its clients timed out for the first 10 s or more.
Three real sites on one core each did not show it: with 61% of the writes refused, the site was ready after 4 s.

**Cause.** Admission lets the voters use all of their capacity, and ignores a replica that does not vote. That replica has the same processor, and
also reads, forwards and refuses its own clients' commands. After a pause of 8 s it executed almost nothing for 10 s, while 278 connections
had a backlog. Then it executed 1,400 proposals a second, and the voters 1,200.

**Failed attempts.** The first guess was that a slowly advancing replica should take a snapshot, which it does only after 8 s without any progress.
With a snapshot at 8 s of lag, it stood by and fell behind again within a second, in three of three seeds. Two took a second snapshot, and one of those then stayed ready.
A real snapshot takes minutes and empties the row table, so this was dropped. The lag is bounded anyway: below its peers' floor a replica takes a snapshot.

Letting its loop run for 100 ms between yields did not help either, in three of three seeds.

**Second cause.** An account of the simulated processor explained the first 10 s: the node only read from its peers. They looked late or silent because it was slow,
so it asked for relays, and got 14 MB of copies beside 8.5 MB of data. Its lag grew from 8 to 17 s.

**Fix.** A saturated replica that does not vote asks for no relay of a running site, unless that has been disconnected for 10 s. The lag then peaked at 11 s, and fell by 0.06 s a second.
So saturated voters that already refuse commands now admit an eighth of their limit while such a replica is far behind, until it votes. It then voted 13 to 14 s after the pause, in four of four seeds.
A site that is slow by itself must not throttle the others, so this lasts at most three times the replica's absence, and at most a minute.

The first version ended the reserve whenever the saturated replica was briefly silent, and requested relays after 1.25 s. Two of four seeds then took 19 s.

**Cost.** During the catch-up the cluster answered about 300 writes a second instead of 1,150. Without overload nothing changes.

**Tests.** `nodesim.TestPausedSiteCatchesUpUnderOverload` and `partition.TestCapacityIsReservedOnlyWhileShedding`.

## Regression: the returning replica became a learner

**Found** by a model that ran six seeds of `TestPausedSiteCatchesUpUnderOverload`, of which three failed. The site voted 14 to 20 s after the pause, instead of 10 s.

**Cause.** In seed 1 the vote came 9.6 s after the pause before e8db037b, and 13.5 s with it. c0b32737, which runs a learner after congested connections, changed nothing alone.
Since e8db037b a non-voter that stalls and loses ground for four windows [becomes a learner](slow-replica-refuses-healthy-sites.md). Under overload a returning replica does both for its first seconds.
It became a learner in all six seeds, and a learner yields the processor to its node's clients. The other sites kept their reserve meanwhile.

**Fix.** The replica applies to itself the rule by which its peers reserve capacity: after an absence of over 2 s it is returning for three times as long, up to a minute, or until it votes. Its stalls then do not make it a learner.
Its lag counts as an absence if it rose by over 2 s within one window (a pause or a restart), while it has no majority and does not stall, or while it needs a snapshot.
It votes 9.3 to 10.1 s after the pause in seeds 1 to 6, against 9.4 to 10.0 s at 05be01f4. The test allows about 17 s.

**Failed attempts.** Both made `TestStarvedReplicaThatHasLostItsVoteBecomesLearner` fail.

- Taking the lag at the first window in which a peer is ahead. A starved replica reads its peers' headers late, and is 2.4 to 2.9 s behind by then.
- Taking the time without a majority. A starved replica has none for seconds. That time also missed the pause, for a reason that was not examined.

**Cost.** A replica that is starved directly after an absence becomes a learner up to a minute later. It does not vote meanwhile, so this affects only its own node's clients.

**Test.** `replica.TestStallingReplicaBecomesLearnerOnlyAfterItsReturnDuration`. No node simulation covers a restart or a disconnection under this overload.
