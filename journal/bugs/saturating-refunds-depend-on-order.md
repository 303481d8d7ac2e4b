# Refunds that saturate a counter depend on the order of removal

Closed since by [binding refunds to their counters](../design/refunds-are-bound-to-an-incarnation.md). This entry describes release 482090b.

**Found by** a model that tested the operator's tools. 387382e has it too. It is open.

**Symptom.** 1,500 counters stood at 2^63 − 8. Each had a hold that refunds 1,000, and one that refunds −3 a second later. All holds expired between a backup and its restore.
In 4 of 16 runs, up to 287 restored counters were 2^63 − 1 instead of 2^63 − 4. Three runs with the restore before the deadlines had none, which is too few to compare.

**Cause.** [Expired keys are removed in any order](../../docs/safety.md#order-of-expiry), which changes no sum unless it saturates and the amounts have both signs.
The test shows that with a command that names the later hold first. Which proposals were reordered in the restore was not traced.

**Fix.** None was attempted. A counter does not list the keys that refund it, so removing them in order needs such an index, and a new payload version.

**Test.** `command.TestSaturatingRefundsFollowTheirDeadlines`, expected to fail.
