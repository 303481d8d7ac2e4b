# The benchmark's load generator

## Problem

The generator must send 550,000 operations/s on a few cores, and its own lateness counts against a budget of about
6 ms over the floor. One small TCP write and read costs 7 to 24 µs, so a system call for each operation would need
4 to 13 cores by itself.

## Design

One goroutine a site draws operations (133 ns each, no allocation: rejection-inversion Zipf, Poisson arrivals thinned
for the ramp) and sleeps on a timerfd. Everything that is due for one node and class goes to one connection in one
write; the next batch takes the next connection. That gives batching and also keeps few replies behind a slow one.
The effect of the pool size on head-of-line blocking was reasoned, not measured.

## Measurements

On-sale, 8 s, against a throwaway in-memory server with 35 listeners that delays replies by 124 ms. Single runs on a
shared 32-core machine with a load average of 6 to 9. CPU is user plus system for the whole command, checks included.
Every run answered the full rate.

| Rate | Cores | Batch interval | GOGC | Lateness mean / p99, ms | CPU, s |
| --- | --- | --- | --- | --- | --- |
| 550,000/s | 4 | 0.1 ms | 400 | 2.30 / 34.6 | 45.2 |
| 550,000/s | 4 | 0.93 ms | 400 | 1.17 / 16.4 | 37.4 |
| 550,000/s | 4 | 0.93 ms | 100 | 1.30 / 11.1 | 39.7 |
| 550,000/s | 8 | 0.93 ms | 100 | 0.78 / 2.3 | 49.6 |
| 550,000/s | 8 | 0.93 ms | 400 | 0.71 / 1.6 | 50.4 |
| 27,500/s | 4 | 0.14 ms | 100 | 0.29 / 1.9 | 18.8 |
| 27,500/s | 4 | 0.5 ms | 400 | 0.35 / 1.0 | 17.3 |

Wrong guess: that garbage collection caused the p99 on 4 cores. GOGC=400 did not remove it; more cores did.

## Choice

The batch interval rises from 0.1 ms to 1 ms with the rate, because at full rate the longer interval is less late as
well as cheaper. The collector keeps its default. The preload sorts keys by slot and sends `MSET`s: 670,000 keys/s into
one Redis 8.8 process.

## Fibers

At one share of the booking workload the generator took 23% of the CPU of a local run. A quarter of that was the Go scheduler, which woke a thread for most replies and sends.
Senders and readers now run on [fibers](wakeups.md), and the sites send at the same instants. Two generators ran at once against one cluster, each at scale 0.1, in one run at a load average of 257:

| Generator | CPU in 9 s | Own lateness, mean / p99 |
| --- | --- | --- |
| Goroutines | 8.8 s | 12 / 155 ms |
| Fibers | 4.9 s | 19 / 185 ms |

At a load average of 22, 424,000 plain operations a second took 1.7 cores, with a lateness of 0.53 / 1.96 ms. The price is that a reply waits
for the next poll, up to 0.5 ms, which the reported latency includes. TLS and simulated connections keep their goroutines.
