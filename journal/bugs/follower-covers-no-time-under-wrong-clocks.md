# A followed backup covers no time while one partition's clocks are far ahead

**Found by** a model that [reviewed other fixes](../reviews/suspended-step-offer-timeouts-and-late-resumption.md), on real processes.

**Symptom.** All nodes of partition 1 rebooted with clocks two hours ahead. A new `backup --follow` never printed `following`, warned only at the stop, and exited 0.
It covered only its snapshot, so it lacked 100 later writes of partition 0, whose clocks were right.
That showed in 3 of 3 runs, one without any transaction, and not with right clocks or after their repair and `accept-time`.

**Cause.** By reading, each partition dates its changes by its own clocks. The coverage (`timelines.getCoverage` in `internal/backup/changelog`) runs from the latest start of any partition to the earliest end.
So it is empty until the time of partition 0 reaches the start of partition 1, two hours later. `follower.runUntilStopped` returns no error for an empty coverage.

**State.** Open. No fix was attempted.

**Test.** `nodesim.TestFollowerCoversWriteWhileClocksOfAnotherPartitionAreAhead` is an expected failure. Its control, `nodesim.TestFollowerCoversWriteAfterAPartitionReboots`, has the same reboot with right clocks.
