# A truncated export imported with exit status 0

## Symptom

Found by a model that tested backup, restore, import and upgrade. An export that was killed at a full pipe, or whose file could not grow, ended in a complete line. The import stored 512 and 8,192 of 60,000 keys.

## Cause

The kernel cuts a write at a page, which can be the end of a line. f111dd3 made the writes to a pipe atomic. Those to a file are not.

## Fix

An export extends a regular file before it writes, so a cut leaves zero bytes, which make the last line invalid. It clears `O_APPEND` meanwhile.

| Alternative | Why not |
| --- | --- |
| A header and a trailer line | Every program that reads an export would find lines without a key, and `grep` or `split` would lose the trailer |
| Padding, so that no line ends at a page | Sorted exports would no longer compare equal |
| Truncating after an error | A killed process cannot |

A file that another program cuts at the end of a line is a valid subset, as the output of `head` is.

## Test

`TestExportToFileIsWholeOrInvalid`.
