# The first reads after an idle time waited for a far site

A model that [reviewed](../reviews/deadlines-and-clocks.md) the fix of row L2 found this regression under `leaderless` and `fixed-quorum`. The simulator also shows it under `fast-quorum` and `witness`.

## Cause

A client's read waits for the closes that are 250 ms old. Schemes with early votes have no offsets, so a far site's closes are as old as its one-way delay, and 200 ms older on a quiescent partition.
With two sites 10 ms apart and a third 600 ms away, the first read took 72 to 160 ms.

## Fix

With early votes, the margin of rule 7 includes the scheme's retry lead, which covers the longest one-way delay. Every replica has that from the epoch's configuration, so no format changes.
Those reads now take at most 20 ms.

## Cost

Under those four presets, and when `auto` chooses early votes, the last attempt of a write starts earlier by the retry lead, and by at most 500 ms.

## Tests

`TestFirstReadAfterIdleTimeDoesNotWaitForFarSite` failed under the four presets without the fix. `TestRule7ReadFollowsUnknownWriteUnderEarlyVotes` checks that writes keep the wider margin.
