# A pipeline of chained reads and writes is slow, or refused

**Fixed.** **Found by** a model that traced the failures of `faults.TestSlotMigrationFailsNoCommandAndKeepsEveryKindOfRow` on busy machines. It is a regression since 05be01f4.

## Symptom

One of that test's clients pipelines `MGET k[i] k[i+1]` and `INCR k[i]` for 200 keys. Its first pipeline gets `-OVERLOADED` after 2.5 s.
The test's other writer, at the same node, is then refused too. Neither the slot move nor the bulk load is needed, and data on tmpfs changes nothing.

That pipeline alone, at 3 sites of 4 nodes. The processes shared four cores with about a third of the time stolen, and ran the scheme `advance-close`:

| Pairs | 05be01f4, processes | Before the fix, processes | Before the fix, simulated, longer links |
| --- | --- | --- | --- |
| 10 | 19 to 26 ms | 35 to 99 ms | 69 ms |
| 50 | 20 to 23 ms | 104 to 342 ms | 88 ms |
| 100 | 20 to 24 ms | 1.0 to 1.4 s | 426 ms |
| 200 | 23 to 47 ms | 1.9 s or more, or refused | 1.2 to 1.4 s |
| 400 | | | refused |

## Cause

The `INCR` makes the router repeat the unanswered `MGET` as a transaction (`repeatConnectedReads`). By its diff, 6231a20e probably introduced that for this pipeline; it was not bisected.
Each of these transactions shares a key with the next, so one that needs another round takes its successors with it.

In a simulated run of 200 pairs, 384 pieces were assigned 2,336 times, in up to 11 rounds. `assignPiece` failed 98 times, all in the first four rounds and never for lateness.
The first twelve failures all had interleaved predecessors. Why they failed, and what voids the later rounds, is not known.

Most refusals are timeouts in `expireRequests` with `isQueuedBehindPieces`. The connection then refuses its unsubmitted input in `refuseIfOverloaded`.

## A first, partial fix

Most of the delay came from 2299a06c, not from 6231a20e. On an idle machine with round trips of 20 ms, 200 pairs took 0.13 s just before that commit, and 1.5 s with all later fixes.
That commit lets a piece offer while a request between it and the previous piece has no attempt. A trace showed that each failure was such a request whose own predecessor, a piece, was not assigned yet.
By reading, that piece's timestamp had been raised by a partition in which the later one does not follow it.

| Variant | 200 pairs |
| --- | --- |
| No request is interleaved | 0.37 to 0.40 s |
| **Only writes are** | 0.44 and 0.47 s |
| Without `followRetryLane` | 1.25 to 1.59 s |
| Offer times may run further ahead | 1.34 and 1.85 s |

Only writes are interleaved now, which keeps the fix for pipelines of holds and carts. A chain of 200 `MSET`s took 0.17 s with and without that.

The process test then still failed in CI, with "the command's hash slot moved while its connection used the same key". Each `MGET` sent a [preliminary read](later-mget-sees-earlier-state.md) with its watches,
although the next `INCR` repeated it anyway. Those reads now follow the watches. On another machine, 200 pairs then took 0.17 to 0.24 s after the first pipeline.
The unchanged process test ran on 8 cores beside three others: it passed 33 of 34 runs with that change, 5 of 8 without, and 26 of 26 at 6a67d0c6. The one failure was a `-NOQUORUM`, whose cause is unknown.

With the same 200 pairs in chains of four keys, the process test passed 8 of 8 runs on the cores where it had failed every run. That lighter workload was not adopted.

## The fix

The process test failed in CI again, in its twelfth round. With two copies on five busy cores, it failed 2 of 2 runs, and so did 6a67d0c6. So the remaining cause was the chain itself:
each transaction waits for its predecessor's negotiation and then for its exchange of inputs, which took 5 to 10 ms a link there.

`router/spanning_chain.go` builds no such chain.

- Once a chain has eight transactions in one partition, or over eight unanswered reads, a write waits for the reads before it, which are [merged](write-behind-long-chain-is-refused.md) instead of converted. Another operation on that write's keys converts them as before.
- If one of over eight connected reads has changed, all are repeated as one read-only transaction. No write follows them yet, so a merged read that exceeds a limit is repeated one by one.
- A dependent read that would be held during a slot move joins its chain as changed. Without that, any hold of the session converted the whole chain, and 2 of 9 runs still failed.

No message changes, so it applies at once. With three copies on five busy cores, the unchanged process test then passed 12 of 12 runs, and a pipeline typically took 0.3 s.
That was with a bound of 16. With three copies on six cores beside a whole CI run, at a load average above 110, it still failed 2 of 6 runs: the first 32 transactions had once taken 1.65 s during a move. The bound is therefore eight.

| Rejected by reasoning | Reason |
| --- | --- |
| Always defer the write | `MGET a b` and `SET a` would take two round trips instead of one. Hence the bound |
| Merge the reads, and send the writes at once | Five values can exceed the limit of a reply, and the reads could then not be repeated |
| Watch the chain again after a slot move | The new owner's watch can fail too while the rows arrive, so that needs a count of attempts |

**Cost.** A write behind a long chain waits for one or two merged reads, each of a round trip. A changed read behind a merged one waits for its reply.
On long links that [can refuse the write](write-behind-long-chain-is-refused.md).

**What it does not cover.** A pipeline in which another command follows each write still becomes a chain. So does one of writes, such as `MSET`s.

**Tests.** `nodesim.TestPipelinedChainOfReadsAndWritesGetsNoError` now requires 600 pairs. Those of `router/spanning_chain_test.go` cover the parts, with five mutations.

## A stall that the fix caused

**Fixed.** A model that reviewed the fix sent 20,000 pipelined `MGET a b` while another client wrote `a`. A `STALEGET` on another connection of that node took 0.87 to 2.23 s in five pipelines, against at most 0.08 s before the fix.
Each changed read behind a merged one listed its whole chain, of up to 8,192 reads, under the router's lock.

The search now ends at the first read that is known to be ordered with a merged one, and records that in the reads that it has visited. The slowest `STALEGET` then took 0.03 s, and the pipelines had no error.

**Test.** `router.TestChangedReadsBehindAMergedReadAllocateLinearMemory`.

## Runs with the final bound

At a load average of about 190 on 32 cores, the process test failed 6 of 9 runs. Its `SCAN` and `MGET` clients then took over 2 s too, and three unrelated fault tests failed in the same minutes.
At 8e6ee16e it passed 6 of 6 runs on 11 cores, beside three other fault tests. `make test-all` now runs the packages that saturate every core before those that start clusters; the test itself is unchanged.

A reviewer found that each changed read searched its whole chain under the router's lock, so 20,000 pipelined `MGET`s stalled their node for up to 2.2 s. A read now caches its merged read.
`router.TestChangedReadsBehindAMergedReadAllocateLinearMemory` shows that.

## The slot migration test on a contended host

At fb3b5407, `TestSlotMigrationFailsNoCommandAndKeepsEveryKindOfRow` failed a full CI run with one `-OVERLOADED` in round 22. Its 12 nodes ran beside seven other packages, while the host withheld about half of the processors' time.
That run was not traced. The test is unchanged. `make test-all` now runs `test/faults` without other packages, which gives its clusters more of the processors and does not remove that sensitivity.

## A chain that is held from its first reads

**Fixed.** **Found by** a model that ran that test with a trace of every refusal and transaction, while each node was stopped for 15% of the time, in pauses of at most 150 ms.

**Symptom.** One of four runs got `-OVERLOADED` in round 38, with no change of live sites. That pipeline had become 162 transactions, where the others had at most 30. This fits the failure in CI, of which no trace exists.

**Cause.** A slot of the first `MGET` moved while the node was still reading the pipeline. The next `MGET` shared a key with it and was held, and so was each later command.
A held read is in no chain, so none was merged, and the end of the hold started each as a transaction. They executed one after another, and those that the next move had returned were refused 1.9 s after their arrival.

**Fix.** `holdSpanningRead` holds the ninth such read of a hold as a merged read, so the commands behind it join its chain. No message changes.

Three clients sent pipelines of 400 pairs during a slot move, slowly at first, and with a key of most batches in the first `MGET`. Each node was stopped for 10% of the time:

| | Pipelines with a refusal | Most held transactions that a node started within 0.1 s |
| --- | --- | --- |
| Before | 4 of 295 | 374 |
| After | 0 of 316 | 22 |

**Cost.** A write behind over eight held reads of several partitions waits for one or two merged reads, as it does without a hold.

**Test.** `router.TestChainThatIsHeldFromItsFirstReadIsMerged`, with a mutation.
