# A hold lasted two round trips too long, or took two to commit

Found by a model that tested the core.

## Symptom

With round trips of 200 ms, a hold was confirmed 400 ms after its deadline. Under `fast-quorum`, with five near sites and two distant ones, every write with a relative deadline took 525 to 600 ms instead of 244.

## Cause

The margin of [rule T9](frozen-clocks.md) was the median round trip. The upper end already includes the one-way delay to a majority, so that counted the transit again.
It also ignored which acceptors the scheme needs, and the distant ones rejected every first attempt.

## Fix

The upper end is raised to the expected arrival at the farthest connected site, plus at most 50 ms and a flush interval, plus any queueing.

## Failed attempt

Covering only the nearest alternative's acceptors passed both cases, but the other sites then rejected, and a failover needs their votes.
`TestFault11MinorityRefusesUntilPartitionHeals` failed with a write of over 1 s; it now passes 16 seeds. A run without faults had hidden that.
In two alternating runs of 12 s, with 3,000 booking writes a second on ring7, rejections rose from 319 and 231 to 5,544 and 4,919. Retried writes were 10 and 0 before, and 0 and 1 after.

## What remains

The margin is beyond the promised round trip. Without it, any delay of a sync would reject the write. Dating the deadline without the margin, and checking it with one, would let a shorter freeze end a hold early.

## Tests

`TestStampCoversTheTransitToTheFarthestPeer`, `TestUpperEndCoversTheTransitOnce`. `TestRelativeDeadlineIsAtMostOneRoundTripLate` is expected to fail.
