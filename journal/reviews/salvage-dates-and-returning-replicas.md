# Review of a salvage's dates and of returning replicas

A model that had not written 7764a435, 8fd5f9ad and 1cf7ecb8 tested them on real processes for about 25 minutes, on three cores of a busy machine. Each variant ran once. It found no regression.

## What did not hold

Both cases are [open](../bugs/token-horizon-across-wrong-clocks.md), and 05be01f4 has them too.

- After a restore across a step back, `RESOLVE` replies `forgotten` for new tokens. That is the symptom which 7764a435 fixed, by another trigger.
- After a reboot with clocks ahead and a longer `token_retention`, it replies `aborted` for a committed write.

## What held

| Commit | Test |
| --- | --- |
| 7764a435 | Both original scripts pass |
| | 18 salvages under load: survivors of 05be01f4, a rolling upgrade, growth, shrinkage, restarts, reboots, stale survivors, carts, five sites, following backups, filled slots and accepted steps. Each printed a time, and the restore had every recorded write from over 1 s before it |
| | No sampled token of a present write resolved as `aborted`, or ran again. None was `forgotten` under the default retention. New tokens were `aborted`, except in one restore into clocks that were 2 h behind the source's |
| | Each comparison of `--fill-from` agreed with the total of the counters in a restore of both. A backup of 05be01f4 `cannot be compared`, as documented |
| 1cf7ecb8 | With five sites, one was starved after a pause, a restart, a wipe or an isolation, or was paused for 2.3 s of every 3. The others had no error, and a p99 of at most 198 ms at a round trip of 80 ms, against 201 ms without the commit. No count was wrong |
| | At 60,000 offered writes a second, the other sites answered probes in every 2 s while one restarted, or was starved after a pause. The same held without the commit |

Neither commit changes execution. The new field of a survivor is optional JSON, and backup version 5 is unreleased. The four mutations of the salvage are caught, and the test of 1cf7ecb8 fails without it.

## Changed tests

`TestFillFromEndsItsStreamWithTheFileOfTheFirstSlot` moved its set-up into two helpers, and is as strict. 8fd5f9ad only makes two mutations run a whole test.

## Not examined

- If the backup is later in one partition and the survivor in another, either restore loses writes, and the guide names no next step. In one run, 266 writes were only in the backup and 131 only in the salvage.
- A comparison after `trust-disk` on a restored disk, where a later position need not have the earlier writes.
- Several returning replicas at once, a slow disk, and seven sites.
