# The booking checks miss lost orders, half holds and wrong counter replies

**Found** by a model that reviewed concurrency and memory, and by a review of the tests.

**Symptom.** `bench booking`, and so `make demo`, passed after every replica of a partition with acknowledged orders was wiped.

**Cause.** The final audit read only sales. An order was checked only if a read or a deletion of the load happened to reach it.

**Fix.** `auditOrders` reads every order that the run wrote and still holds, 64 at a time. Their number is at most the workload's key count.
`bench.TestBookingFindsOrdersThatAreLostAfterTheLoad` fails without it.

**Two gaps in test/promises.** Its booking check accepted a read with some seats of an expiring hold, and ignored the counter values in the replies to
holds, confirmations and releases. Keys with one deadline now expire together, so the first is a violation again, and `checkCounterReplies` bounds the second.
I suspected the benchmark of the second gap too, and gave its fake server each of the three wrong replies. It failed all three runs, so it is unchanged.
