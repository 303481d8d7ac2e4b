# A starved node answered after more than 4 s

**Found by** `test/promises -long -seed 31`: in `starved-overload`, 260 replies of the stalled node took over 4 s.

## Trace

Four clusters ran that round on seven cores, with a build that logged each delay. The test asks for pauses of 140 ms. On shared cores, `SIGSTOP` and the test's own timers
are so late that the node did not poll for 0.25 to 1.7 s. Three delays shared the 0.9 s between the deadline and the limit:

| Delay | Highest in each of five rounds | Change |
| --- | --- | --- |
| Input that arrived during a stall was dated by the poll after it | 0.63 to 1.01 s | It is dated by the start of the previous poll, if that is 80 ms to 1.25 s ago |
| The router's tick ran late | 0.76 to 1.03 s | None. The process does not run |
| A complete reply waited for its writer | 0.57 to 0.71 s | A late refusal or `-UNKNOWN` from the router overtakes the readers |

## Results

Each run has two rounds, with the seeds 31 to 33.

| Build | Runs that passed | Slowest reply, s | `-UNKNOWN` replies |
| --- | --- | --- | --- |
| 482090b | 2 of 2 | 3.36, 3.42 | 1,750, 961 |
| Before | 1 of 3 | 4.20, 3.83, 4.22 | 4,963, 2,186, 3,871 |
| After | 2 of 3 | 4.44, 3.73, 3.09 | 4,242, 3,228, 136 |

The error of the arrival time fell to 3 ms in the runs without a gap above 1.25 s. The run that failed had gaps of 1.68 and 1.52 s.
The whole of `-long -seed 31` passed its one run after the change. The two changes were not measured separately.
The lower limit of 80 ms came after these runs: without it, an idle node dated input before its sending.

The delays exist in 482090b too. There, a failed link gave `-UNKNOWN` early. Now a write over two hops [waits for its deadline](unknown-write-takes-effect-late.md),
so more replies need the 0.9 s. That fits the table, but the routes of the late replies were not traced, and the runs are few.

## Options not taken

| Option | Reason |
| --- | --- |
| Count a gap of any length | After a pause of 1.9 s, even the newest command would be refused |
| Pass on a write with an earlier deadline | It shortens the time for retries on every fallback route |
| Exempt the test's long pauses | It would change the test's limit |

**Wrong guess.** I expected the writer's wait to dominate. For most late `-UNKNOWN` replies it was under 0.1 s.

**Tests.** `fiber.TestStallCountsTowardTheAgeOfInput`, `TestPauseDoesNotExpireInput` and `TestUrgentlyResumedFiberWaitsOnlyForOverduePrioritizedOnes`.
