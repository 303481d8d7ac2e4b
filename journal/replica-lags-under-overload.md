# A returning replica does not catch up while its processor is overloaded

**Found** by a model that tested the cluster under load. It is open.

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

**Untried.** The voters could leave some capacity while a connected replica catches up, but a slow site would then slow all others.

**Test.** `nodesim.TestPausedSiteCatchesUpUnderOverload` is expected to fail.
