# Keys whose long values were deleted keep slowing pipelines

**Found** by a model that reviewed 5b5d34e, which made it last longer. It is open.

**Symptom.** A client set 1,000 keys to 1 MB and deleted them, with round trips of about 200 ms. Each later pipeline of `EXISTS` or `INCR` on them took 5.4 s, without an error.
At a7a162a the first `EXISTS` took as long, and the later pipelines 0.21 s. Pipelines on 60,000 keys that were always short took as long as before.

**Cause.** Only a reply with the value [lowers a recorded size](long-values-lose-their-recorded-size.md) now. Any read used to.

**Why the change stays.** It fixed `-UNKNOWN` and `-OVERLOADED` replies. No fix was tried; the replies of `DEL`, and of `EXISTS` for a missing key, could lower the size.

**Remedy.** A `GET` of the key at that node.

**Test.** `server.TestDeletedLongValueLosesItsRecordedSize` is expected to fail.
