# The page sweep prolonged the pause of a moving slot

Row O8, script `page_sweep_prolongs_slot_pause`. A model that tested large collections found it.

## How it showed

One `ZREMRANGEBYRANK` removed 1.2 million members just before their slot moved. Commands on another key of the batch then got `-NOQUORUM` and `-UNKNOWN`, and took up to 2.5 s.

## Cause

The sweep rewrites a leaf of the member index for each member that it frees, faster than a migration copies pages over a long link.
The passes of the copy never shrank, so the last one copied the whole index while the batch was fenced.

## Fix

The page sweep skips the slots of the tracked snapshot from which the migration copies. The destination frees the pages afterwards.
Skipping all departing slots would also work, but would leave their garbage for the whole resize.

Cost: pages that would have been freed are copied once. The script's final pass now takes 0.2 s, without an error. The fix only chooses proposals, so it is not gated.

## Test

`statemachine.TestPageSweepOmitsSlotsWhileTheyAreCopied`.
