# A resend of a partly refused pipeline reorders one key's writes

**Found** by a model that tested the clients, from another tester's reading. It is open, and 387382e has it too.

**Symptom.** go-redis pipelined `ONCE t1 SET seat held` and `ONCE t2 SET seat sold` while its site was cut off. A proxy delayed the second command until the partition had healed, and dropped the connection before its reply.
The program got two `OK`s, and the seat was `held`, in 3 of 3 runs. Without the partition it was not. With `MaxRetries: -1` the program got an error.
In five runs without the proxy, pipelines of 80,000 to 200,000 writes that were sent into a partition returned their refusals, and no key with two `OK`s had the earlier value.

**Cause.** The first write was refused, which leaves no record, and the second ran. go-redis discarded the refusal and resent both. The first then ran, and the second returned its recorded reply.

**Why the server is unchanged.** No fix was built. Each connection's order is kept, and the resent write looks like any retry of a refused one, which must run.
Refusing a key on a connection after each refusal would fail the documented retry on that connection.

**Remedy.** One transaction with a `TOKEN` runs all of its writes or none.

**Test.** `clients.TestResentPipelineKeepsOrderAfterPartialRefusal` is expected to fail.
