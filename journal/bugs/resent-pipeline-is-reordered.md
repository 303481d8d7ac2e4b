# A resend of a partly refused pipeline reorders one key's writes

**Found** by a model that tested the clients, from another tester's reading. It is open, and 387382e has it too.

**Symptom.** go-redis pipelined `ONCE t1 SET seat held` and `ONCE t2 SET seat sold` while its site was cut off. A proxy delayed the second command until the partition had healed, and dropped the connection before its reply.
The program got two `OK`s, and the seat was `held`, in 3 of 3 runs. Without the partition it was not. With `MaxRetries: -1` the program got an error.
In five runs without the proxy, pipelines of 80,000 to 200,000 writes that were sent into a partition returned their refusals, and no key with two `OK`s had the earlier value.

**Cause.** The first write was refused, which leaves no record, and the second ran. go-redis discarded the refusal and resent both. The first then ran, and the second returned its recorded reply.

**Why no server can fix it within the promises.** Call the writes W1 and W2. In the failing run, one connection carries W1, its refusal, and then W2. A second one carries W1 and then W2.
The network may delay each W2 until W1 has been answered, so nothing shows that they were pipelined.

Take a second run, in which two independent callers share a pool. One sends W1 and reads its refusal. The other gets that connection, sends W2, and loses the connection before the reply.
Each then retries with its token on the pool's new connection, as the manual says. Every node receives the same bytes at the same times in both runs, so it acts alike.

In the second run a majority can talk from W2 on, so W2 must commit. So must the retry of W1, whose refusal left no record. The repeat of W2 must not run again. That leaves `held`, and so it does in the first run.
Ordering W1 before W2 afterwards is not linearizable if a reader saw `sold` before the retry.

| Option, not built | What it breaks |
| --- | --- |
| Refuse the key on that connection until W1 is retried | The retry may use another connection, or never come. A healthy cluster then refuses a pool's other callers |
| Record W1 as aborted when W2 runs | The documented retry gets `-ABORTED` |
| Close the connection instead of running W2 | A running node leaves commands unanswered. Libraries then run earlier writes without a token twice, and ioredis loses its `WATCH`, on mere overload |
| Refuse W2 only if it arrived before the refusal was sent, or the resent W1 only if a recorded W2 is already behind it | Neither covers the delayed W2 of this run |

**Remedy.** One transaction with a `TOKEN` runs all of its writes or none.

## A partial fix

Row L6, script `resent_pipeline_reorders_writes`. A model that tested the documented limits showed the same with redis-py's default retries.

The argument above assumes that the retry of W1 must commit at once. One more refusal is enough to keep the order, and can be confined to a lost connection.
A node now remembers its latest 32,768 refused writes that may have a token. If one arrives on another connection after its own has closed, and a later such write of that connection ran or is in flight,
it gets `-NOQUORUM` once more. The library then reports W1's refusal and W2's result, as it would have without the loss.

Refusing W2 on the first connection was considered again, and rejected. No event shows the end of a pipeline, so a pooled connection would refuse a hot key without end, or would have to be closed at each overload.
It also cannot stop a W2 that is in flight when W1 is refused.

A model that reviewed this fix found that it missed a script that calls `TOKEN`. Such a script now counts too.

**Cost.** A hash of the token, or of an `FCALL` or a script's arguments, and one lookup under a mutex for each write with a token; up to about 6 MB; one more retry of such a write, even if the later one had another key.

**What remains.** The order is still lost if the resend reaches another node or a restarted one, arrives before the node sees the close or refuses W1, or loses its replies too, and if W1 has no token.

**Tests.** `server.TestResentWriteThatWasOvertakenIsRefused` and `clients.TestResentPipelineKeepsOrderAfterPartialRefusal`. `clients.TestPipelineResentAtAnotherNodeKeepsOrderAfterPartialRefusal` is expected to fail.

## No fix is complete

The first argument left finitely many further refusals open, and closing the connection. This one covers both. It holds for any state that the cluster keeps, replicated or not.

Take a library that resends its whole pipeline when its connection ends, and nodes that cannot see where a pipeline ends. Once W1 has been refused, the cluster is healthy and idle. A write with a token runs at most once, so W2 cannot run again behind W1. These cannot all hold:

1. **Progress.** A caller that repeats a write with its token eventually gets its successful reply, also if that token was refused before. It may use any connection, and a new one for each attempt.
2. **No induced repeat.** Without a lost connection or a failed node, no write runs twice.
3. **Order.** No pipeline gets success for W1 and a later write of its key while W1 took effect last.

Connection C carries an `INCR` without a token, which commits, then W1, which is refused, and then W2, W2, and so on. The network delays each until the one before is answered.

- *The node cannot close C.* C may carry one unfinished pipeline, whose resend would repeat the `INCR`, against 2.
- *So some W2 commits.* C may instead be the only connection of a pool, whose second caller repeats W2, so 1 applies. Let the network lose that reply and C. The nodes have not seen how many more W2 the pipeline has.
- *The library resends the pipeline.* Whenever W1 is refused, let the network lose that connection before it delivers a W2. The nodes then receive what they would from a caller that repeats
  the `INCR` and W1 on a new connection each time. By 1, some W1 commits.
- *That connection survives.* By the first two steps, one of its W2 gets the recorded reply, if the pipeline has enough of them. The program has two successes, and W1 took effect last, against 3.

If W1 has no token, it need not even be refused. It commits on C before W2 does, and [again in the resend](guard-on-another-connection.md#why-no-server-can-fix-the-rest), where W2 only repeats its reply.

The proof needs one lost connection for each further refusal. So it does not exclude a fix for a bounded number of resends, such as the one of the expected failure.

It also needs a pipeline that has one token many times, as a model that reviewed it found. Programs give each write its own token. For those the proof does not exclude this design, which [failed as a prototype](#stopping-the-later-write):
after a refusal, a connection refuses each later write with a token on that key once. A repeat of a token on that connection shows that its caller has read the earlier replies, and so runs.
That costs a pool's other callers a retry each, and needs the flag of the third attempt below for a W2 in flight.

## Attempts

The first two were built on the connection, and run three times with go-redis against a server whose backend refuses one write. The others were only designed.

| Attempt | Result |
| --- | --- |
| After a refusal, the connection refuses every write with a token | None of the pool's next 99 writes succeeded, on a healthy backend |
| It closes instead of running such a write | The order held. But with W2 20 ms behind, the pipeline's `INCR` ran twice, without any network fault |
| Refuse only the W2 that arrived before W1's refusal was sent | It misses the delayed W2 of the script and of both tests. It also needs a new flag through both routers, admission and the replica, since W2 is already in flight |
| Refuse W1 if a write that is buffered behind it has a recorded token | It misses a resend that arrives in parts, as in the script. A program that repeats a partly refused pipeline would be refused without end |
| W2 marks the tokens of its connection's earlier unconfirmed writes at every replica, and a mark refuses its token once | It would cover one resend at any node. But under overload on a hot key nearly every refusal then costs a replicated row, and its retry a second proposal, where it now costs neither. A W2 in flight must name all writes in flight before it, in any slot |

## Stopping the later write

The reordering needs a refused W1 and then an executed W2. Two prototypes in `server` kept W2 from running. Their backend answered in 50 ms, refused a tenth of the writes at random for 1 s, and none afterwards.
Every write was an `ONCE ... INCR` of one key. Each case ran twice.

| Rule | go-redis, 50 callers who retry | The same without retries | One connection shared by independent callers |
| --- | --- | --- | --- |
| Measured | Failed calls, 1 to 3 s after the last refusal of the backend | The same | Writes that succeeded during the overload |
| Today's | 0 | 0 | 91% and 90% |
| After a refusal, refuse each new token until one is repeated on that connection | 0 | 91% and 95% | 2% and 5% |
| Refuse a write that is read while a refusal of its connection is unsent | 0 | 0 | 14% and 30% |

The first rule stops the delayed W2, but a healthy cluster then refuses a pool whose callers give up or retry elsewhere, without end. The second leaves the delayed W2 of the script and the test,
and turns a slight overload of a hot key into an outage for ioredis and node-redis. Limited to go-redis and redis-py by their names it would cost little, but still miss every W2 that is delayed.
Neither stops a W2 in flight. Both were dropped, and a form of the second was [built later](#refusing-the-rest-of-the-pipeline).

**What any fix costs, also with distinct tokens.** Let a connection carry a refused W1, and then writes of that key with new tokens, each after the last reply. That is both one delayed pipeline and a pool whose callers do not retry.
For the pool, some W2 must commit. Let the connection and its node then fail. The resent W1 can arrive alone at another node, which must run a write that is new. So it must know of W1 from the surviving nodes.
Hence each refused token has to be replicated before the next write of that key on its connection commits. That is the last design of the table above: under overload a refusal then costs about as much as the write that it sheds.
It is the only design for one resend, and [failed as a prototype](#replicated-marks).

## Replicated marks

That design was then built, for connections that name go-redis or redis-py, under cluster version 2. W2's payload listed the tokens of its connection's earlier writes that share a key with it, and declared them as keys.
Its execution stored a mark, in the row format of a partial abort, for each token without a record. A mark refused its token once, and that refusal was not marked again, since a hot key would otherwise refuse a retry without end.
A retry at the node that had refused it ignored the mark while the first connection was open. Shed writes had to be compiled, to find their tokens. Carts were left out. With marks for refused writes, `TestPipelineResentAtAnotherNodeKeepsOrderAfterPartialRefusal` passed.

The measurements had three sites 60 ms apart on two cores of a shared machine, and one run each. The load was 300 go-redis callers with pipelines of 100 `ONCE ... INCR` on one key, who retried refusals after 100 ms.
Beside it, 200 pipelines of 100 writes lost all their replies, and were resent at another site once the load had ended.

| W2 marks | Idle cluster: 1,000 pipelined writes of one key | Writes a second, retries at the same site (two phases) | Retries at the next site | Resent pipelines with a success behind a refusal | Of those, reordered |
| --- | --- | --- | --- | --- | --- |
| Nothing | 86 to 135 ms | 58,000 and 39,000 | 32,000 | 9 | 9 |
| Refused writes | 81 to 95 ms | 47,000 and 25,000 | 13,000 | 6 | 2 |
| Those, and writes in flight | 885 to 1,121 ms | 1,400 and 1,300 | 1,200 | 12 | 0 |

So the bug needs no delayed packet: overload and one lost connection suffice. Only the last variant kept the order. A write then names every earlier one in flight, which is quadratic in a pipeline without any refusal.
The other variant misses a refusal that comes after W2 was submitted, and cost a third to 60% of an overloaded key's writes. Both were dropped.

Not built: W2 names only its predecessor in flight, and is refused if that has no record. That is linear. But a predecessor also lacks a record after some errors, and while it is proposed again for undeclared keys,
so a healthy cluster would refuse writes. The token of a cart may be in another partition.

## Refusing the rest of the pipeline

**A second partial fix.** Most refusals under overload are known before the node reads W2. From go-redis and redis-py, a write with a token now gets the refusal of an earlier such write of its pipeline that shares a slot.
Both libraries read all replies before they send again. So input that starts a request after all replies begins a new pipeline, and a pool's next caller is not refused. No message or row changes.

With 600 callers and pipelines of 200, in eight phases of 10 or 12 s each, 17 to 44 pipelines a phase had a success behind a refusal. Without the rule, 178 to 256 had.

**Cost.** One refusal takes the rest of its pipeline's writes with a token in those slots. Successful writes averaged 22,000 a second with the rule and 23,000 without, and single phases ranged from 8,000 to 51,000.
A refused write has its slots listed, and its connection keeps up to 2 KiB until its next pipeline. Other writes with a token pay one comparison of the library's name.

**Regression,** found by a model that reviewed the fix. go-redis's full-duplex autopipeline sends while replies are pending, so under steady reads its pipeline never ended. After an outage of 2 s, the slot's writes with a token
were refused until the library drained its connection: within 5 s by default, and not in 20 s with a `FullDuplexMaxHold` of an hour. For go-redis, any input that starts a request after a pause now begins a new pipeline.
It divides a long pipeline every 32 KiB, which is usually inside a request. redis-py divides one between requests, and keeps the earlier rule (`server.TestRefusalEndsForGoRedisWhileARequestIsInFlight`).

**What remains.** W2 still runs if it was submitted before W1's refusal reached the connection, or counts as a new pipeline, as in the expected failure.
A model that reviewed the last change found that the latter is common if the size of go-redis's requests divides 32 KiB. With 150 callers and pipelines of 1,000 writes on one key, this share of the refused pipelines had a later success:

| Request size | Before that change | After |
| --- | --- | --- |
| 127 bytes | 0.8% in two runs | 0.3 to 0.6% in three |
| 128 bytes | 4 and 7% | 28 to 63% in three |

Not built: input of a multiple of 32 KiB does not end a pipeline. That size is a client's setting, and a full-duplex client with such requests would again be refused after an outage.

**Tests.** `server.TestRefusedWriteStopsLaterWritesOfAResendablePipeline`, `TestRefusedCartStopsLaterWritesOfEachOfItsSlots` and `TestRefusalStopsWriteWhoseRequestIsIncomplete`. `TestRefusalStopsGoRedisWriteAfterAFlushBetweenRequests` is expected to fail.
