# A salvage failed while slots moved

## Symptom

Found by a model that tested the operator's tools after 387382e. `backup --salvage` ended after a minute with "slot 512 is moving to another partition".

## Cause

It chose each slot's replica once, and kept asking a partition that had deleted the slot. By reading, the plan could also miss a moving slot, and take it from `--fill-from`.

## Fix

After a failed read it asks for the survivors again, and takes the later owner. A plan that lacks slots is made twice, and the results are merged.

## Test

`TestSalvageFollowsSlotsThatMoveAfterItsPlan`. No test covers the second plan.
