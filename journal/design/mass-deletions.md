# A million keys expire or are deleted

Seven local nodes on ring7, on 16 cores of a busy machine. Probes send about 240 `SET`s a second from all sites. Latencies are mean / p99 in floors, from one run each.

## Expiry

A million holds with one deadline raised other writes to 1.18 / 1.80, and 283,000 were left after 14 s.

I expected the cost of the sweep on the partition loop to be the cause. A profile showed the loops 18% busy, which cannot add 20 ms. The planner's
input explained it: each sweep proposal counted as a client's write at the coordinator's site, so that site seemed to have most of the traffic.
I did not keep that run's logs, so the switch of scheme is inferred. With sweeps left out of the count, the runs whose logs I read stayed in their first epoch.

The rate was low because the scan, at 4.7 µs a key, alternated with the 100 ms over which its proposals are spread. They now overlap.

| Version | Duration | Before the deadline | During the expiry |
| --- | --- | --- | --- |
| Before | 19.0 s | 1.031 / 1.090 | 1.162 / 1.736 |
| Both changes, 16,384 keys a scan, load average 108 | 16.4 s | 1.149 / 1.371 | 1.667 / 3.623 |
| The same, load average 60 | 6.4 s | 1.052 / 1.375 | 1.112 / 1.512 |
| The same, load average 40 | 6.6 s | 1.035 / 1.112 | 1.062 / 1.238 |
| **12,288 keys a scan**, load average 31 | 8.4 s | 1.028 / 1.076 | 1.048 / 1.158 |

Counterexamples: only the proposing site knows that a proposal is a sweep, so a new coordinator starts with a few seconds of skewed history.
The rate is fixed, and takes about a quarter of a loop however busy that is.

## SCAN

Pebble skips tombstones inside one call of `Next`, so a page after a million deletions took 0.6 s on the loop.

| Option | Verdict |
| --- | --- |
| Run the page on another goroutine | Each call would still cost 0.6 s of CPU |
| Compact after many deletions | It leaves a window, and rewrites live rows for a rare command |
| Limit the page's range of keys | One hash tag can hold all the tombstones |
| **Count keys in `SkipPoint`, and then lower the limit of `NextWithLimit`** | Bounds the page at 8,192 keys. It relies on Pebble reading the limit for each key, which a test checks |

With a client scanning in a loop, other writes went from 1.033 / 1.087 to 1.036 / 1.094, and at a load average of 69 from 1.053 / 1.165 to 1.058 / 1.301.
The price is the iteration: 123 empty pages, or 20 s of round trips, until a compaction drops the tombstones.
