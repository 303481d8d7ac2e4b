# A stalled partition fills its node's disk

## Symptom

Three models, which tested storage, `reconfigure` and the replication core, each found a case.

| State of a partition | At 387382e | With the fix |
| --- | --- | --- |
| Idle while a site is down, beside one that takes 2,150 MiB of writes | The log grows by every byte, and a restart takes 2,100 MiB of memory | The directory peaks at 228 MiB, and the restart takes 93 MiB |
| Unfounded after an interrupted `reconfigure`, beside 600 MB of writes | 689 MB of log | 146 MB |
| Without a majority, 48 partitions, no traffic | Memory passes 256 MiB in 105 s | It stays at 162 MiB, and the log between 6 and 90 MiB |

Each figure is one run. A halted partition had the same fault.

## Causes

The partitions of a node share one log, which is reclaimed oldest first. A replica released records only when its floor or other metadata changed. While it stood still, its
oldest record retained every later one of every partition.

A voter's closes follow the clock, so it added an entry at each flush, even where no floor could ever discard it.

## Fix

A partition that retains over 64 MiB more than twice the data that all partitions need *rewrites*: it appends its retained proposals and entries again, 768 KiB in each flush, and then releases its earlier records.
A replay sorts the runs, so a crash during a rewrite, or a released record that is still on disk, needs no marker. It also no longer keeps every decoded record.

A replica that does not serve suspends those closes once its stable position has stood still, and no proposal has arrived, for 3 s.

| Alternative | Why not |
| --- | --- |
| Raise the floor when the node's log is long | It cannot rise without a majority, and it forces a snapshot of an idle partition's whole store |
| Rewrite in one record | Up to several hundred MiB in one step of the loop |
| Compare with the partition's own data alone | With many busy partitions, each rewrite would trigger the others' |
| Reclaim segments out of order | An idle partition has a record in every segment |
| Suspend the closes whenever there is no quorum | A majority can be connected and unable to serve, after reboots or lost disks |

## Cost

An idle partition beside a busy one rewrites its few entries after each 64 MiB or more. The records from before a restart are released together, when the floor has passed them all. A rewrite changes no format.

## Tests

`TestUnfoundedPartitionDoesNotRetainTheLog`, `TestRewriteReleasesEveryEarlierRecord` (absent site, no majority, halted) and `TestLogDoesNotGrowWithoutService`. The simulator's seeds from 31,250,000 rewrite at random under all faults.
