# A pipeline of `RESOLVE`s with long recorded replies failed other clients' writes

**Found** by a model that tested the clients. 387382e has it too.

**Symptom.** Forty tokens had recorded the reply to a `GETEX` of 1 MB. One connection pipelined 2,500 `RESOLVE`s of them. The partition stalled for about 2.5 s, two thirds of them got `-UNKNOWN`,
and so did an unrelated `INCR` at other sites. It takes about 1 GB of recorded replies in one pipeline.

**Cause.** Every replica reads and copies the recorded reply. Neither the connection nor the partition's admission counted that, so thousands were in flight.

**Partial fix.** `RESOLVE` counts as a write that returns values, so its connection predicts its reply from the recent ones. On a new connection, all 2,500 then succeeded in 9.6 s and no other write failed, in 3 of 3 runs.

**Cost.** A new connection has 256 `RESOLVE`s in flight until it has seen short replies. A pipeline of 20,000 short ones took 0.6 to 1.0 s instead of 0.45 to 0.9 s, in 15 runs each on three busy cores.

## What remains

A connection that has just had short replies predicts short ones, and the stall is as before. Admission does not count the reply either, so many new connections add up.

| Option, not built | Why not |
| --- | --- |
| Admission reads the token's length | Its preview must not read the disk, where older tokens are. No table has their lengths |
| Admission assumes 128 KiB, as for `ONCE GETEX` | It could then refuse the burst of short `RESOLVE`s that follows a node's crash |
| A connection always has at most 256 in flight | 10,000 short ones would take 40 round trips, and exceed a library's timeout for one pipeline |

**Attempt, not in the product.** A build gave `RESOLVE` a prediction of its own, which only its own replies lowered. After 1,000 short `GET`s, all 2,500 then succeeded in 6.6 s in 2 of 2 runs, where 1,698 had got `-UNKNOWN` in one run without it.
20,000 short ones took 0.35 to 0.41 s instead of 0.30 to 0.34 s, with no refusal. But after 1,000 short `RESOLVE`s, 1,586 still got `-UNKNOWN`, and an unrelated write failed.
So it only narrows the trigger, and it was finished too late for a review.

**Tests.** `server.TestPredictedReplySizeLimitsResolves`. `TestResolvesStayLimitedAfterShortReplies` is expected to fail.
