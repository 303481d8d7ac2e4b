# The protocol core

## Problem

One engine must run every scheme, and later recover, compact and switch without a rewrite. The initial design
fixed the condition and nine rules, and left the representation open. The choices below were made by reasoning
before any code ran; only the last section was measured.

## Choices

**One entry a flush, with cumulative counters.** A vote log entry holds "voted through" and "closed through" for
each stream, "known through" for each log, and the exceptions to the default vote. "w knows that b accepted x"
is then one comparison in b's entry at w's `know` index, so a proposal stores only three bit masks. Rejected: a
fact a proposal, which is 42 messages a write. Also rejected: deltas between entries, which save about 40 of 90
bytes but make every reader of the log depend on a base.

**Everything leaves after the sync.** The origin could send a proposal while it syncs, and its acceptance
afterwards. That saves one sync, about 0.5 ms or 0.4% of the floor. But a crash would then always leave the last
proposals accepted by everyone except their origin, which only a census can decide. With the sync first, a single
crash under any-majority needs no census at all. It also makes a slow disk look like silence, which is the
treatment it needs.

**A stream belongs to the clients' site, not to the origin.** The design had streams per origin. A forwarded
write then needs a request id, a duplicate filter at the delegate, and a translation of rule 8's predecessors.
With a stream per clients' site, that site assigns the sequence number and the delegate only the timestamp. A
duplicate is a sequence that is already there, and "never issued" is "the stream ended below it".

**A census is ordinary replication.** A promise carries only the length of the frozen log. The coordinator
waits until replication has brought it that log and what the member knew, and evaluates the same matrices as the
fast path. There is no report format that could disagree with the log (rule 2).

**Barriers count held proposals, not votes.** The design had frozen replicas answer "frozen", because a seal can
commit a proposal that only a minority voted on. But rule 4 already puts such a proposal on a majority's disks.
Counting what a replica holds removes the special case, and reads go on during a census.

**A failed origin does not freeze the epoch.** The design ran `seal(e)` and `next(e)` together after 300 ms of
silence, and predicted 456 to 532 ms for the slowest write. A freeze stalls every write for two round trips.
Here only `next(e)` runs, the others close the dead origin's streams for good, and a seal follows only if the
stable position stands still.

**A new member is admitted in two planned switches.** The design had `next(e)` carry every earlier seal before it
may change members. Here a new incarnation is named at once, as an acceptor of later epochs only, and votes when
its durable store has passed the start of that epoch. That gives the same guarantee with no seal and no freeze.

**A rolled-back replica keeps its data.** What its disk holds is true, only incomplete. It takes a new
incarnation and continues as a learner, so a false alarm could cost time but never data.

**Rule 8 needs outcomes in the checkpoint.** I first wanted voters to reject a proposal whose predecessor they had
rejected, which needs no state. Counterexample: the predecessor is excluded by a close on a key that the successor
lacks, and is then compacted; a census cannot see that it aborted, and commits the successor. So a checkpoint lists
the void ranges among the last 65,536 sequences of each stream. An abort must also void all issued successors at
once. Otherwise a busy connection keeps naming doomed proposals, and every write takes two attempts forever.

**Deadline closes use the previous flush's time.** After a pause of this process, punctual proposals are still in
its sockets. Closing by the current clock would reject them all.

## What a million seeds found

The first 1,000,000 seeds on the whole core (1,000,000 to 1,999,999, at 82c1283; 7 core-hours) found no safety
violation and 11 failures of liveness, with three causes. `simulator.md` has the five bugs of the first seeds.

| Seeds | Counterexample | Fix |
| --- | --- | --- |
| 1005036 and six more | A clock jumped 50 s ahead and back. The proposals it stamped timed out within the first request timeout of their epoch, which was ignored to avoid storms, and filled the site's request bound for good. | A timed-out attempt asks for a seal whenever it belongs to the latest epoch. |
| 1326404, 1631614 | A delayed header of a wiped incarnation made it a member again. The running incarnation was then no acceptor, and a bare majority could not seal. I had seen this flip while designing, and judged it harmless. | Only a replica that knows the latest epoch replaces a member. |
| 1593482, 1812609 | An origin below the floor never learned of the next epoch, and kept closing its stream by the clock. The stable position moved, so nothing looked stalled. | An epoch is sealed when it is overdue, whatever its progress. |

The first cause was traced in one seed; the six others share its clock jump and final state.

| Later runs | Commit | Result |
| --- | --- | --- |
| 1,000,008 seeds from 2,000,000 | b68b173 | Two failures of liveness: a power loss just after `init` left the first epoch at the founder only. `init` now waits for every site. |
| 1,000,038 seeds from 3,000,000 | 6bf22af | No failure |
| 1,000,008 seeds from 4,000,000 | e17d7bb | No failure |
