# A hung disk stalled an import for 38 s

## Symptom

Suspected by a model that read the code. With a blocked read at the node of `--address`, an import at `--speed 0.1` stored nothing for 38 s before it changed the node. The documented time is 15 s.

## Cause

Each write failed after 4 s, but its repetition queued behind the other failing chunks, and the node sent keep-alive bytes meanwhile.

## Fix

A node sends none while the latest row write to the partition has failed. The same import then continued within 22 s, which includes the first write's timeout.

## Test

`TestKeepAliveStopsWhileWritesFail`.
