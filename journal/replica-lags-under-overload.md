# A returning replica does not catch up while its processor is overloaded

**Found** by a model that tested the cluster under load. It is open.

**Symptom.** In the node simulation, five sites with one core each get about three times the load that they can serve. One is paused for 12 s.
In two of two seeds it was not ready in the 54 s until the overload ended. The other sites served its clients, and no answer was wrong.
Three real sites on one core each did not show it: with 61% of the writes refused, the site was ready after 4 s.

**Cause.** Admission lets the voters use all of their capacity, and ignores a replica that does not vote. That replica has the same processor, and
also reads, forwards and refuses its own clients' commands. It executed about one second of log in each second.

**Failed attempt.** The first guess was that a slowly advancing replica should take a snapshot, which it does only after 8 s without any progress.
With a snapshot at 8 s of lag, it stood by and fell behind again within a second, in three of three seeds. Two took a second snapshot, and one of those then stayed ready.
A real snapshot takes minutes and empties the row table, so this was dropped. The lag is bounded anyway: below its peers' floor a replica takes a snapshot.

**Untried.** The voters could leave some capacity while a connected replica catches up, but a slow site would then slow all others.
The replica could take a larger share of its thread, which would delay its clients' replies.

**Test.** `nodesim.TestPausedSiteCatchesUpUnderOverload` is expected to fail.
