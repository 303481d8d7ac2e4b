# One generator a site

## Problem

With delays in the network, one process cannot be a local client of seven sites. Seven generators share nothing but
files, their clocks differ by tens of milliseconds, and ten minutes at full rate are 330 million operations, 16.5
million of them on hot keys, for about 60 MiB of records.

## Agreement without a channel

The key prefix and the value tag are a hash of the seed and the start time, which no two runs share. The sample is a
function of the workload. Value IDs are interleaved by site. Each record repeats these parameters, and the merge
compares them. Every generator stocks every hot key with `SET NX`, so only the preload is divided.

A missing record hides writes whose effects the others saw, which would look like violations. The merge then reports
the latencies and skips the history. It does the same if a preload ended too close to the start.

## Clocks

Adding the uncertainty to every return time keeps "A returned before B was called" only where it is true in real time.
No checker changed. In a test, shifting one record by 80 ms fails with no uncertainty and passes with 81 ms. The price
is that a value stale by less than the uncertainty is missed. All 13 defects of the fake cluster are still found with
30 ms, at a latency of 10 ms.

Wrong guess: that 100 ms, which nearly doubles the concurrency, would make Porcupine inconclusive on the busiest register
over ten minutes. In the simulation below every search finished, and no register was exempt. That history has no stalls.

## Size

Records are sorted by key and time, and stored field by field as differences, in whole milliseconds rounded outward,
under gzip. Only this format was built. Hot keys get a budget of their own: every fifth rank, the hottest included.

`go test ./internal/bench -run '^$' -bench MergeFullRate -benchtime 1x` simulates the full on-sale for 600 s:

| Figure | Value |
| --- | --- |
| Sample | 1.2% of the ordinary keys, 20% of the hot keys |
| Operations, final reads included | 10.2 million |
| Seven records | 40.3 MiB, 4.1 bytes an operation |
| Merge and checks on 4 cores | 3.5 s |

Seven real processes against a local cluster, at scale 0.01 for 20 s, wrote 4.6 bytes an operation.

## Overload

A `change_load` fault restarts the Poisson process at each change of rate. Thinning from the peak rate would have cost
four draws an operation for the whole run. The timeline keeps a map of logarithmic buckets for each second: an HDR
histogram for each second and site would take about 770 MB in ten minutes.

The generator's memory is bounded by its rate times the reply timeout, and by each connection's queue. One run, with
seven nodes confined to 2 cores and the generator to 2 others, rose from 11,000 to 330,000 operations/s for 30 s. The
generator offered the full rate with a lateness of 5.3 ms at p99, and peaked at 339 MiB. The cluster did not hold up:
it answered no write that was due in the last 29 s of the overload, 18% of the operations passed the 5 s timeout, and
write latency took about 5 s to return to normal. No answer was wrong.
