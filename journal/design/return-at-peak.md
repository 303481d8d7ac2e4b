# A site that fails and returns at peak

## Problem

The target is that at two shares no command elsewhere is refused or takes over 400 ms, and that a site votes within 15 s after an outage of 15 s.
At 04962e75 the crash met that, at 337 ms. The return did not.

## Causes

| Cause | Evidence | Change |
| --- | --- | --- |
| The returning replica took every source for late, and had its backlog relayed too | A third more proposals arrived than it lacked. On one simulated core, reading them starved its clients, whose backlog then overloaded a neighbour | No relay of a running site while it is busy, instead of only once it is saturated |
| It withheld acknowledgements for 2.5 s after its last work | It idled for that long on real processes, while a peer's window was full | One round |
| It dropped peers as delayed, since their backlog was old. They then stopped sending | Its connections flapped throughout | A backlog is no delay for a replica that does not vote |
| It became a learner | It voted up to 4 s after it had caught up | Its speed is not judged while it catches up, and it is not ready while it has work left |
| Busy voters became learners, and sent their clients to other busy voters | Two did so in one run | A backlog counts only while most voters are half idle |
| One overloaded neighbour reserved seven eighths of its capacity for the catch-up, which kept it refusing | Simulated | Half of the other voters must be overloaded too |

The first two changes together cut a simulated catch-up from 9.5 to 3.6 s, and ended 882 timeouts at that site. I did not measure each change alone.

A tighter limit also exposed an older race. Sites whose leader's messages had queued for seconds sent their commands to that very site, whose old advertisement said that it served.
A router now avoids a site whose round trip exceeds the lease.

## Not kept

- Admission's lag is measured against the clock, so a late site raises it. Measuring it against the decided position would delete the base lag. But the limiter's model then missed a bound at each of four weights, such as a p99 of 361 to 373 ms against 350. No trace proved that the present signal causes refusals.
- Requesting no relay for a round after a replica connects delayed a successor's first epoch.

## Results

`scripts/booking_cases.py peak-outage` has this load: 60,000 writes and 160,000 reads a second on 200,000 keys, for 41 s. These runs were on a quiet machine of 32 cores, one for each row, and not alternated.
The later builds also have a new store and a faster executor, which lowered the CPU of a write by about a fifth, so the gain is not that of these changes alone.

| Build | Site | Refused elsewhere | Slowest write elsewhere: crash, return | Votes after | Stolen CPU s |
| --- | --- | --- | --- | --- | --- |
| 04962e75 | Singapore | 59,996 | 337, 1,175 ms | Over 20 s | 12 |
| 14b71160 | Singapore | 0 | 342, 303 | 17.3 s | 32 |
| | Ireland | 0 | 323, 239 | 13.7 s | 1 |
| | Tokyo | 0 | 313, 693 | Over 20 s | 3 |
| No learner for stalls during a catch-up either | Singapore | 0 | 346, 313 | 15.8 s | 62 |
| | Tokyo | 0 | 323, 914 | 12.0 s | 6 |

## What remains

- Both returns of Tokyo had single seconds with writes of 644 to 914 ms elsewhere. No admission queue formed. I guess that a voter stalled and had proposals excluded, but did not trace it.
- Five of the six returns took a snapshot. The other gained only 0.5 to 1 s a second from the log.
- A site that is paused for 60 ms in every 100 gives a slowest write of 572 and 576 ms elsewhere at light load, and gave 558 before. The simulator has at most 294 ms, so I did not find the cause.
  Pauses of 150 and 350 ms give at most 246 and 353 ms, two crashes 369 ms, and their return 228 ms. Those met the target at 04962e75 too.
