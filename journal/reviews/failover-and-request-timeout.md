# Review of the seal conditions and the varying request timeout

This covers e45a1437 through 723a46eb. It found no wrong answer and no loss.

| Check | Result |
| --- | --- |
| 4,000 seeds of the core simulator: 400 from each of 70,000, 15.7, 31.3, 62.6, 125.1, 250.1, 499.9, 500.1 and 999.9 million, and 1,000,000,070,000 | All pass |
| A later request of a connection can now time out before an earlier one. 1,000 seeds with a timeout that alternates between its bounds for each request | All pass. An answered request stays in the session's order until its predecessors finish |
| Rule 7 and the leases' visibility delay, by reading | Both use the request's own deadline, which is fixed at submission |
| The 4 s for a reply, by reading | The command's deadline of 3.1 s still caps the timeout |
| Changed tests | The limits on failover are equal or tighter. The simulator's bound on an answer rose from 2.5 to 3 s for short round trips too; `TestRequestTimeoutGrowsOnlyWithLongRounds` now pins the timeout's values |

One defect is in [stolen time](../design/stolen-time.md): every voter reported that it was busy once any was saturated.
Tokens and relayed copies were checked only through the simulators, and nothing ran on real processes.
