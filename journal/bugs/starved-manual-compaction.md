# A node rewrote its whole store without end

## Problem

After five minutes of a steady booking load on 2 million keys, two of seven nodes rewrote their whole store every 40 s.

## How it was found

`statemachine.BenchmarkSteadyBooking` ran on 4 million orders with a print of each debt. Once the garbage debt reached 1.12, it stayed at
exactly that value, while level 0 was compacted again and again. The debt is constant only during a compaction of all levels, so that had never ended.

A compaction of all levels is a manual one, and the scheduler grants every compaction while it is pending. Pebble's `pickAnyCompaction` tries its own
picks first, and had one whenever level 0 had 4 sublevels. A paced compaction lasts longer than 4 flushes. So Pebble always had a pick, and the
manual compaction never started. That fits the report: 2 million keys take about 40 s at the lowest rates, which is five flushes, and only the nodes whose
sample of 16 rows reached its threshold would be affected. A [review](../reviews/storage-and-reuse.md#compaction) repeated the cluster run.

`TestCompactionOfAllLevelsEndsUnderLoad` flushes 8 times during each compaction. The store was rewritten until the test stopped flushing.

## Options

| Option | Verdict |
| --- | --- |
| Cancel the manual compaction once the tables of its start are gone | Pebble's picks favour the deepest span, so a span with only garbage can still starve |
| Disable automatic compactions, and pick all of them | A store above 8 GiB has middle levels, for which Pebble's picker is right |
| **Let Pebble pick level 0 only from 32 sublevels** | A pick that precedes the manual compaction is then due by its depth, or half due in a resident store |

A level 0 that is due by its size may have fewer sublevels. It now starts a compaction of all levels, as does any due level 0 for which Pebble has no pick.
That removes a second waste. Pebble stops adding sublevels to a pick above 100 MB when one adds over half. After a bulk load, with 654 MiB in
level 0 and 262 MiB below it, each compaction took one sublevel of about 100 MiB and rewrote the whole last level.

A bulk load of 8 million orders wrote 4,570 MiB instead of 5,004, in the same time. Its peak disk use rose from 2,338 to 2,942 MiB, for about 1,840 MiB of rows. Each is one run.

## Wrong guesses

- That the sample overestimates garbage. It is noisy, from 0 to 6 of 16 within a few flushes, but that costs one early compaction, not an endless series.
- That keeping short-lived rows out of Pebble is the fix. It makes ingestions eight times rarer, which hides the starvation only in a small store.
