# A resumed import repeated the refund of another import

## Symptom

Found by a model that tested the fixes of transfers. An import was interrupted. Another file's import stored one of its holds, which expired and refunded a counter that was only in the cluster.
The first import then resumed, stored the hold again and exited 0, with 101 of 100 seats.

The first fix covered only such counters. A model that tested it left 101 seats with a source that has the counter: the resumed import skipped the counter,
stored the hold again, and only then exited 1.

## Cause

A resumed import relies on the check at its job's start, since it cannot tell its own refunds from others. The second import had outdated that check, and the final comparison covers only the source's counters.

## Fix

Before its first chunk, an import marks each unfinished import with which it shares a key that has refunds. A marked import that has refunds starts anew, with the whole check.

At first any shared key marked it. A model that tested that fix imported a file with only the shared key `currency`, after which the interrupted import refused 1,560 of its own holds on every run.
Only a hold that both store can refund twice; the final comparison reports any other change.

## Cost

That check also refuses the holds that the marked import has stored itself. Every other import still resumes.

## Test

`TestImportWithLiveHoldsResumesAfterImportOfSharedPlainKey`, `TestOverlappingImportsRefundExternalCounterOnce` and `TestOverlappingImportsRefundImportedCounterOnce`.
