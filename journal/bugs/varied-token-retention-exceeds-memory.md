# Tokens with many retentions made memory grow without bound

Row C7, script `varied_token_retention_exceeds_memory`. A model that tested storage found it.

## How it showed

Nodes of 256 MiB exceeded that with 6,000 tokens a second whose retentions ranged from an hour to ten years. By reading, the 4,194,304th run would have stopped the node and its restart.

## Cause

Those deadlines have 270 segments. Each spill appended a run of a few tokens to nearly each, and runs in files were never merged. Each run took a number of the index, and a block of memory in every scan.

## Options

| Option | Verdict |
| --- | --- |
| Coarser segments | It only divides the count, and keeps expired tokens for longer |
| Rewrite a segment into a new file | It needs new manifest rows and a handover of readers |
| Append the merged run, and let it cover the runs that it replaces | Chosen. `Open` walks a file backwards, and derives each run's start from its last fence. So a first fence with an offset skips the replaced runs, for the released binary too |

## Fix

A group stays open across spills until it has 4 MiB, so it needs one number of the index. At 16 runs in the file, a spill merges the last one and each earlier one that is no larger than the selection.
`Open` groups the runs that it finds in the same way. A scan therefore holds at most 16 blocks for each 4 MiB or segment, and the numbers last for 16 TiB.

It is not gated, since the format is unchanged. Runs that an earlier release wrote are grouped, but only the newest of each segment are ever merged.

Cost: the replaced bytes stay until the segment expires, up to about twice the live ones. A repeated token reads up to 16 blocks instead of one. Spills of 4 MiB or more behave as before.

## Test

`TestSmallSpillsKeepRunsAndGroupsFew` in `internal/storage/tokentable` compares lookups and scans with a model, across writes during a spill, tombstones and a reopening. Without the fix it fails on the count of groups.
