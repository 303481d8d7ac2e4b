# `MGET` and `STALEGET` return a state that never existed

**Found** by two models, one that checked a record of clients' requests and one that tested the commands.

**Symptom.** With no fault, Tokyo sets one seat while Milan sets another of the same slot. Ireland's `MGET` replies `[sold, nil]` and Oregon's
`[nil, sold]`, in 14 of 20 trials. `STALEGET` and `EXISTS` took the same state.

**Cause.** Proposals on different keys execute in different orders at different replicas. A barrier gives only a lower bound, and the
read then saw whatever else had executed locally. The design's claim, "never shows half of an atomic write", was true and too weak.

## Options

| Option | Result |
| --- | --- |
| Propose every read of several keys | Right, but every seat map would travel to all sites, also on a quiet show |
| Evaluate at the stable position | Not linearizable. x precedes y by position, but only two sites hold it. y is acknowledged, a later `GET` misses x, and an `MGET` between the two positions then shows x without y |
| Accept a read if only one of its keys changed | Wrong: each of the two readers above saw exactly one change |
| Execute a slot in position order | Every write would wait as if it conflicted |
| Accept a barrier read only if none of its keys changed, and otherwise propose it | Chosen |

The first four were rejected by reasoning and not built.

**Fix.** `replica/readwatch.go` watches the keys from the barrier to the evaluation; docs/safety.md has the proof. A proposed read counts as a change only if it
removed an expired key. Otherwise one proposed read would turn all concurrent ones into proposals, without end. A read that finds a pending write is proposed at once.
My first version proposed a large read at its first change, and waited for the stable position. That broke the two tests in which a large read waits for the sweep,
so it now repeats its barrier as it does for an expired key, and waits only on its own keys.

`STALEGET` cannot ask anyone. With several keys it reads at the stable position, through the chain of a key's changes in the journal (`machine/past.go`).
Waiting until that position passes the site's last write would have kept read-your-writes, which was never promised, and would have blocked the read during every failure.

**Cost.** An `MGET` or `EXISTS` of keys that are being written costs as much as a write of its size, and two round trips if the write arrives during its barrier.
`STALEGET` of several keys can lack a write that its own site acknowledged a moment ago. A change in the journal takes 24 bytes more.

Every site now executes such a read. A reviewer measured that with seven nodes on four cores, 14 writers, and `EXISTS` of keys that were being written, in runs of 6 s:

| Readers | Second release | With the fix |
| --- | --- | --- |
| 28, of 5,000 keys, beside running tests | 1,196 reads; slowest write 0.26 s | 355 reads; slowest write 1.9 s, and 4 of 206 refused |
| 2, of 16,000 values that exceed the cache | Median write 0.17 s, and 10 of 314 refused | Median write 0.61 s, and 16 of 120 refused. Beside another cluster, 9 got `-UNKNOWN` |

In a later comparison, three sites 130 ms apart shared four busy cores, and 15 clients wrote one show. Reads of its 5,000 seats, in one run of 8 s each:

| Reads a second | Refused reads | Median read | Refused writes |
| --- | --- | --- | --- |
| 100 `MGET`s, second release | 0 of 800 | 0.15 s | 0 of 800 |
| 100 `MGET`s | 395 of 800 | 1.05 s | 50 of 300 |
| 30 `MGET`s | 0 of 240 | 0.17 s | 0 of 768 |
| 100 `MGET`s, while other keys of the slot are written | 0 of 800 | 0.15 s | 0 of 844 |
| 100 `STALEGET`s | 0 of 800 | 0.01 s | 0 of 853 |

The cost stays, and the changelog has an upgrade step. `nodesim.TestSeatMapReadsAreNotRefusedWhileSeatsAreWritten` is expected to fail. Its scarce resource is links of 1 MB/s, since the simulator charges
no processor time for a key. About 110 of 200 reads are refused, and none if other keys of the slot are written. No fix was tried: one needs a new rule, and its proof, for when a local state is a snapshot.

**What remains.** The stable position is a prefix of the log, as a backup is. Log order and real time can differ for writes on different keys: in the second row above, and
under early votes with protocol clocks that differ by more than a commit takes. So `STALEGET` is a snapshot, and still not linearizable.

**Tests.** `sim.TestReadsOfTwoKeysAgreeOnOrderOfIndependentWrites` fails without the fix, and `checkSnapshot` now checks every read of every seed. With only the watch removed,
1 of 400 seeds failed. `TestReadsOfOneSlotAgreeOnOrderOfWrites` in test/promises failed 3 of 3 runs on the old code. `replica/readwatch_test.go`, `machine.TestStaleReadIgnoresChangesAbovePosition` and `partition.TestStaleReadOfSeveralKeysSeesTheStablePosition` cover the parts.
