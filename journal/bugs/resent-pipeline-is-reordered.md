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
A full fix needs W2's proposal to name the unconfirmed tokens before it, and every replica to record them, which is a new format and was not built.

**Tests.** `server.TestResentWriteThatWasOvertakenIsRefused` and `clients.TestResentPipelineKeepsOrderAfterPartialRefusal`. `clients.TestPipelineResentAtAnotherNodeKeepsOrderAfterPartialRefusal` is expected to fail.
