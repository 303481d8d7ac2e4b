# One command on a tree of refunds stalled its partition

Found by a model that followed unconfirmed leads in the core.

## Symptom

`DEL` of the root of 280,000 expired keys, each with 16 refunds, stopped all writes for 15 s. An `MGET` of many such roots built a proposal above the 32 MiB of a frame, which was never sent.

## Cause

The preview and the execution followed expired counters without a bound, and each retry declared another level. By reading, a preview could also copy 1,024 values of 1 MiB on the loop.

## Fix

A proposal applies at most 32,768 overdue refunds, which covers the largest seat map of the recipes. Beyond that it has no effect, declares nothing more, and gets `-OVERLOADED`.
A preview stops at the same count, and estimates long values after the first MiB.

The bound alone could stop the sweep for good: if every leaf refunds the root, each batch lists the root and would expire its whole tree. A sweep therefore no longer expires
the counters that it only lists. The earliest keys of a slot then always fit.

## Cost

Such a command waits for the sweep. A write on over 1 MiB of expired values with refunds can take a second round trip.

## Tests

`TestLargeRefundTreeIsRefusedUntilTheSweepHasReducedIt`, `TestPreviewCopiesFewLongValues`. The script for the oversized proposal now gives up, because it cannot produce one.
