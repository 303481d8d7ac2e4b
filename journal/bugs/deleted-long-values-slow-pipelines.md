# Keys whose long values were deleted keep slowing pipelines

**Found** by a model that reviewed 5b5d34e, which made it last longer. It is open.

**Symptom.** A client set 1,000 keys to 1 MB and deleted them, with round trips of about 200 ms. Each later pipeline of `EXISTS` or `INCR` on them took 5.4 s, without an error.
At a7a162a the first `EXISTS` took as long, and the later pipelines 0.21 s. Pipelines on 60,000 keys that were always short took as long as before.

**Cause.** Only a reply with the value [lowers a recorded size](long-values-lose-their-recorded-size.md) now. Any read used to.

**Why the change stays.** It fixed `-UNKNOWN` and `-OVERLOADED` replies.

**Attempt.** 1c33efa erased the size when a reply showed a value to be absent or short. A pipeline on 300 deleted keys then took 0.06 to 0.12 s instead of 0.55 s.
But a repeated token's reply describes an earlier execution, and can erase the size of a value that is long again. A model that tested the change got 298 and 272 `-OVERLOADED` replies in two runs, against none before it.
Refusals are worse than the delay, so it was undone.

**Remedy.** A `GET` of the key at that node.

**Test.** `server.TestDeletedLongValueLosesItsRecordedSize` is expected to fail.
