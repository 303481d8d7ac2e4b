# A command overtook a returned transaction when its replica served again

**Fixed.** **Found by** a model that ran `test/faults` while each node was stopped for a fifth of the time, in pauses of at most 150 ms, on shared cores.

**Symptom.** In `TestTransactionsKeepTheirOrderAndFailNoCommandWhileSlotsMove`, an `MGET` of several partitions got `-OVERLOADED` after 0.47 s, once. A `GET` of one of its keys followed it in the pipeline.
The trace shows that a replica returned the `MGET`'s piece and then ran the `GET`, so the router could not repeat the `MGET` in order. No answer was wrong.

**Cause.** A partner's refusal returns a piece between flushes, and the next flush returns its successors. If the replica began to serve again before that flush,
`SetReturningRequests` cleared the mark by which the flush finds them; see [the reason for that](returned-request-loops.md).
The trace lacks that call, so this cause is inferred. A unit test shows the race, and later traces showed the call clearing the marks of pieces.

**Fix.** That call returns the successors before it clears the marks. No message changes.

**Cost.** One more pass over the unassigned requests when a replica begins to serve.

**Test.** `replica.TestSuccessorsOfReturnedRequestAreReturnedIfReplicaServesAgainBeforeItsFlush`, with a mutation.

## Longer pauses

With pauses of up to 300 ms, that process test failed 4 of 28 runs before this fix. In three, `exceedsKeyBacklog` refused a piece, since a key's queue was over 0.2 s behind after a pause.
That is the [documented limit](../../docs/overload.md#transactions-on-hot-keys), which does not distinguish a pause from an overload. It is unchanged. The fourth was a `-NOQUORUM` after 2.9 s, which was not traced.
