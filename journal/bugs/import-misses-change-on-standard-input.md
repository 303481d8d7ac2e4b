# An import missed a change of the file on standard input

## Symptom

Suspected from the code, and shown by a model that tested the operator's tools after 387382e.

## Cause

The check for changes needed a path.

## Fix

It now uses the descriptor of any regular file.

## Test

`TestFileOnStandardInputIsCheckedForChanges`.
