# A seat map's read and a pipeline of expiries timed out

Found by a model that tested the commands.

## Symptom

With 30 holds expiring each second, about half of the `MGET`s of a seat map got `-NOQUORUM`. In a pipeline of 30 times `SET`, `ONEXPIRE` and `EXPIRE 0`, about 40 commands got `-UNKNOWN`.

## Cause

Only a write's first attempt had a preview of its refund counters. A retry added the counters that the last attempt lacked, but took a later stamp, at which other holds had expired.
The successors that it voided learned nothing, so each `EXPIRE` cost a round trip.

## Fix

A read that becomes a proposal, a retry, and its voided successors are previewed when they are assigned, together with the `ONEXPIRE`s among them.
A preview misses rows on disk, so a failed attempt also reports the counters of its keys that expire within a second.

With that report alone, the median `MGET` took 0.26 s. With the preview it took 0.14 s, and the pipeline 0.26 s. Each figure is from one run.

## Cost

A read that runs as a proposal looks its keys up once more at its own site.

## Tests

`TestRetryOfASeatMapDeclaresTheHoldsThatExpireMeanwhile`, `TestHiddenKeysCostAPipelineOneRetryAndAReadNone`, `TestPendingRefundsFollowAPipeline`.
