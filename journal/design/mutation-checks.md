# Mutation checks and bounded exploration

## Problem

A passing test says little unless it fails when the rule is broken. Random seeds caught a broken rule 4
in 0 of 3,000 runs, and three other rules in about 1 of 1,000 (see [simulator](simulator.md)).

## Choices

**A build overlay, with one named test for each mutation.** The tool first runs the test on the original
source, so a broken test cannot count as a catch. Neither can a build error or a timeout. All 82 mutations
take 37 s on 8 cores with a warm build cache (282 s of CPU).

**Scripts instead of pinned seeds.** A seed that catches a mutant stops doing so at the next change of
message cadence. Rules that depend on one exact order of messages use a harness in package `replica`, in
which each flush and delivery is a call. Rules on snapshots and clients use the simulator, and two of those
scenarios sweep a delay across a recovery or a switch instead of guessing the moment.

| Package of the catching test | Mutations |
| --- | --- |
| `replica` | 34 |
| `sim` | 31, of which the exploration catches 7 |
| `knowledge`, `paxos`, `scheme` | 12 |
| `command`, `router` | 5 |

## Survivors, and what was wrong with the tests

Five of the first 78 mutants survived, and one that was added later. None was equivalent.

| Mutation | Why it survived | Change |
| --- | --- | --- |
| f refuters exclude | The small exploration has no schedule in which one site alone knows of its close and a census omits it. | A scripted schedule. |
| Own proposals and votes are not logged | All sites returned together, and a peer relayed the origin's log back. | The first majority to return holds one copy. |
| The previous epoch's outcomes are dropped | No restart came from a checkpoint between a write and its successor in the next epoch. | Sweep the crash across the switch. |
| A new incarnation votes before its store is durable | The test looked for one write, which the snapshot held. | It checks the store's epoch. |
| A read does not wait for a finished epoch | The seal and the write arrived in the same resend. | The reader knows the next epoch already. |
| A finished epoch names no proposal | The reader's own reply named the write. | The write arrives after the barrier is sent. |

## Mutants that are caught without a wrong answer

These fail an assertion on state or a counter. The reasoning below is not machine-checked.

- **Rule 8, a read next to a write uses a barrier (two mutants).** They appear to be safe: a barrier read
  waits for its unfinished predecessors, and a write is not assigned while a predecessor has no attempt.
  They cost a round trip, so the test requires `ProposedReads`.
- **The ceiling, a reply without a holding is open.** With `firstEpoch` at or below the epoch, such a replier
  has not learned the epoch and has closed nothing, so the condition is only conservative.
- The other ceiling mutant on `firstEpoch`, and those on the floor, on empty acceptors, on logged Paxos
  state, on a close binding its author and on restarted replicas, are caught at the broken step itself.

Three conditions in `startBarrier` have no mutation, since dropping them appears to be equivalent. Without
`canVote`, the reader's own reply is still not open. Without `s.origin == r.site`, the delegate is an
acceptor of every alternative and must be open too. Without `s.horizon` in the ceiling, the site's retry
stream, which has the same requirement and offset, is still open above the close.

**Not covered:** the order of sync and send in `internal/partition`. Rule 3 is mutated in the core only.
The simulator has its own driver, and a killed process keeps its page cache.

## Exploration

The core has no way to copy or hash a replica, and its timestamps make almost all states distinct. So the
explorer replays from the start, and bounds the deviations from a synchronous schedule, not the depth.
Every schedule therefore runs through recovery to convergence. This is exhaustive only within the bound and
the eight deviation kinds of `docs/testing.md`; it is not every interleaving.

Both runs used the core of commit d0ee4f1, four schemes and 3 cores, and found no violation.

| Bound | Schedules | Wall time | Crashes | Censuses | Adopted votes | Deferred accepts | Exclusions |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 deviations in 3 rounds | 328,012 | 290 s | 178,560 | 144,524 | 1,540 | 2,383 | 284,609 |
| 2 deviations in 10 rounds | 176,680 | 171 s | 88,848 | 41,757 | 340 | 66 | 146,320 |

The bound in `go test` catches "an entry counts without its proposals" with one dropped message, and
"f barrier replies suffice" with two.

## Fuzzing

No failing input was found in 1.8 million runs of `FuzzDecodeMessage`, 8.3 million of `FuzzReceive` and
3.2 million of `FuzzReplayRecords`. One run of `FuzzReceive` ended at its `-fuzztime` with "context deadline
exceeded" and saved no input; a following run of 2 million inputs passed.
