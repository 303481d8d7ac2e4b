# Two exports that appended to one file lost lines

## Symptom

Found by a model that tested the fixes of transfers. Exports of two prefixes appended to one file at once. It had 500 of 1,000 keys, and both exports and the import exited 0.
Release 387382e left invalid lines, which the import reported.

## Cause

An export clears `O_APPEND`, so that it can extend its file before each write. Both then wrote from the same offset, and their lines had equal lengths.

## Fix

An export holds a record lock on a regular output file, and waits for another that holds it. `flock` would not exclude a process that shares the descriptor.

## Cost

Exports to one file run in turn, and the file system must support locks. A program that appends during an export takes no lock, so its bytes can be overwritten.

## Test

`TestConcurrentExportsToOneFileKeepEveryLine`.
