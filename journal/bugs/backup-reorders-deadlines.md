# A backup at a restarted node reorders a hold and its counter

Closed since by [binding refunds to their counters](../design/refunds-are-bound-to-an-incarnation.md). This entry describes release 482090b.

Open. Found by a model that tested [the fix that keeps a deadline's age in a backup](restart-delays-provisional-deadline.md), which caused this case. No release had it.

## Symptom

Four rebooted sites of five had two clocks 300 s ahead. One hold of four seats ended 6 s after its counter, and another 6 s before its own, so the right results are 4 and an absent counter.
The backup began 15 s after the first write, and was restored at once. Each result is from three runs of three on real processes.

| Writes and backup | Before that fix | With it |
| --- | --- | --- |
| Two nodes set the deadlines together. One restarts, and then streams the backup | Right | A lost refund and a recreated counter |
| The same, but the other node streams it | Not run | Right |
| One node sets the deadlines 12 s apart, and none restarts | A lost refund and a recreated counter | Right |

The fix stays, because the earlier bug had the same effect without a restart. In one run of 198 random holds without a restart, the restored cluster lacked 22 refunds before the fix, and 7 with it.
Those 7 were not traced. Some deadlines of that run could pass before the backup, where [another issue](elapsed-counter-loses-later-refund.md#what-remains) loses refunds.

## Cause

The streaming node advances only the starts whose process it has probed, and it has no reading of its own earlier process. Those durations start again at the restore, while the others keep their age.
The restarted node's deadlines were 17 s late, and the other node's 2 s.

## What remains

No fix was tried. Other nodes have the reading, but passing it on needs a new probe format. No node has it once all have restarted.

## Test

`TestBackupWithAnUnknownAgeKeepsTheOrderOfDeadlines` is expected to fail.
