# One write made a pipeline of reads time out

## Problem

On an idle ring7, Tokyo pipelined 50 times `MGET {d}1 {d}2`, 20 ms after Singapore had sent `INCR {d}1`. After 2.5 s, 32 or 33 of the reads got `-NOQUORUM`. Release 482090b does the same.

All 50 share a barrier, and each is evaluated after its predecessor. The first saw the change and became a proposal. The second saw the same change a round trip later, and so on.

It was found through scripts, which rule 21 chains even without a common key. Fifty calls of one new `EVAL_RO` with an undeclared key failed likewise.
The first guess, that this was the retry chain of writing scripts, was wrong: the fix of that chain changed nothing here, since these reads had no attempt yet.

## Options

| Option | Verdict |
| --- | --- |
| Convert only the successors whose keys have changed | Not built: nothing shows in advance that a script needs its slot |
| Convert all waiting successors with the first read | Chosen. A read that arrives a moment later becomes a proposal anyway, by rule 8 |

A large successor still takes new barriers for a quarter of its timeout.

## Evidence

| Pipeline of 50 | Before | After |
| --- | --- | --- |
| `MGET`, one remote write | 2.5 s and 32 refused, in two runs of three | 263 to 279 ms |
| `EVAL_RO` of two keys, one remote write | 2.5 s and 32 or 33 refused, in three runs | 265 to 274 ms |
| One new `EVAL_RO` with an undeclared key | 2.5 s and 32 refused | 277 ms |

Thirty `MGET`s of 2,000 keys now take 608 and 661 ms. They were not measured before.
