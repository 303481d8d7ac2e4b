# Two imports that started together both refunded a hold

## Symptom

Found by a model that tested the fixes of transfers. Two copies of a file with an expired hold were imported at the same moment. Both exited 0, and the counter got two refunds.

## Cause

Each import listed the unfinished ones before it stored its own job, so neither found the other. Only imports of one path share a fence.

## Fix

An import lists them again after it has stored its job and taken its fence, and stops those that share a key. Another may have finished by then,
so a source with refunds also repeats its check of the cluster.

## Cost

Each import makes one more request, and such a source needs a second scan and another write of its job. Two imports that start together can both exit 1.

## Test

`TestOverlappingImportsRefundExternalCounterOnce`.
