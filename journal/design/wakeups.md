# Thread wake-ups

## Problem

A lightly loaded node used 0.5 to 0.6 of a core, which is the whole budget at full load. For 500 flushes a
second it made over 10,000 context switches, at 20 to 30 µs each in a virtual machine. The profile showed futex
wake-ups of a second thread (20%), the runtime's monitor thread, sysmon (16%), and epoll (9%); the protocol
core was 15%. Every goroutine hand-off wakes a thread, and every ordinary system call wakes sysmon, which
then polls every 20 µs.

Figures are for one node: `perf stat` for 3 s over the seven nodes of `GOMAXPROCS=2 onetrip local`, under
`onetrip bench --workload workloads/onsale.json`. "Light" is `--scale 0.01` and "full" is `--scale 0.2`.
Variants alternated. The 32-core machine had a load average of 17 to 130 from other work, so CPU time varied
by a factor of 1.5 between rounds, and latency more; context switches are the steadier measure.

## Design

`internal/fiber` runs the socket readers and writers, the delayed links, the router's flusher, the partition
loop and the log's writer as coroutines (`iter.Pull`) of one goroutine, with its own epoll instance and one
timerfd. The code keeps its blocking style and its locks, which callbacks would not have allowed.

- While input is frequent, sockets cause no wake-up: they are read every 0.5 ms, and before every flush. The
  flush deadline and the log's completion are exact. Requests and votes wait for a flush anyway, so the
  delay falls mainly on the last message of a commit.
- A delayed link is one fiber that reads a frame, sleeps until it is due, and delivers it. Later frames wait
  in the socket. This replaces the queue, second goroutine and `SO_RCVLOWAT` pause of
  `transport-and-injected-delay.md`, whose delay errors no longer apply: a frame is now up to 0.5 ms late.
- The log writes with `io_submit`, `RWF_DSYNC` and an eventfd.
- A watchdog adds a worker within 80 ms if the others are blocked, as in a store read from a slow disk, or
  never sleep.

## Measurements

| Case | Goroutines: cores; switches/s | Fibers (44e4166) |
| --- | --- | --- |
| Light | 0.57, 0.62, 0.62; 11,900, 11,200, 11,200 | 0.35, 0.38, 0.41; 3,800, 3,800, 3,800 |
| Two nodes a site, `--spread-randomly`, scale 0.02 | 0.71, 0.56; 11,700, 10,300 | 0.39, 0.40; 3,900, 3,700 |
| Idle, one run | 0.093; 3,000 | 0.053; 990 |

Mean write latency in the light runs was 128.6, 130.3 and 130.5 ms before, and 129.4, 129.4 and 130.1 ms after.

Each part by itself, under light load, at load averages of 60 to 130:

| Variant of 44e4166 | Cores | Switches/s |
| --- | --- | --- |
| Unchanged | 0.26, 0.28, 0.41 | 3,600, 4,300, 3,900 |
| `pwrite` and `fdatasync` on a goroutine | 0.19 (starved, at 1.6 floors), 0.41, 0.50 | 3,100, 8,700, 7,900 |
| `io_submit` as a raw system call | 0.27, 0.25, 0.37 | 2,300, 2,500, 2,500 |
| Poll interval of 0.02 ms | 0.25, 0.34, 0.39 | 2,900, 4,800, 4,800 |
| Poll interval of 1 ms | 0.21, 0.31, 0.33 | 2,400, 3,900, 3,800 |
| `GOMAXPROCS=1` | 0.24, 0.35, 0.29 | 2,900, 4,000, 3,900 |

The poll interval matters less than expected under light load, and 1 ms gains nothing clear over 0.5 ms. One
processor gains nothing either, now that hand-offs wake no thread.

The raw `io_submit` showed that sysmon still made a third of the switches. It was not kept: the call can block
on ext4's journal, and a blocked raw call stops garbage collection, and with it the process. The safe way to
the same gain is to wait in a raw `epoll_pwait`, which a preemption signal interrupts, instead of in the
runtime's poller. The worker then keeps its processor, so sysmon never enters the sleep from which system
calls wake it, and stays at its 10 ms period. `GOMAXPROCS` is raised by one to compensate.

| Case | Runtime's poller (44e4166) | Raw wait (b07f1a9, chosen) |
| --- | --- | --- |
| Light | 0.33, 0.31, 0.35; 4,300, 4,200, 4,100 | 0.29, 0.29, 0.34; 2,900, 2,900, 2,800 |
| Full, one run | 1.02; 4,100 | 0.85; 2,800 |
| Idle, one run | 0.054; 1,020 | 0.050; 850 |

The loop itself now wakes 1,900 times a second. With the store and protocol changes of the same hour, single
runs gave 0.25 and 0.33 of a core under light load, and 0.65, 0.70 and 0.90 at full load, at 1.043, 1.046 and
1.086 floors. In the second of those, timers were 60 µs late at the median and 0.2 ms at p99.

## What it costs

A closed loop of commands that need no replication is slower, because each round waits for a poll and one
thread does the writes. Three runs each:

| Case | Goroutines | Fibers |
| --- | --- | --- |
| `redis-benchmark STALEGET`, 1 connection: p50, ms | 0.10, 0.11, 0.13 | 0.54, 0.54, 0.54 |
| 500 connections: CPU a request, µs | 30, 32, 33 | 24, 22, 28 |
| 500 connections: thousand requests/s | 61, 55, 55 | 52, 54, 41 |
| 50 connections, 32 a pipeline, `GOMAXPROCS=4`: CPU a request, µs | 7.8, 7.7, 7.8 | 4.2, 4.7, 4.5 |
| The same: thousand requests/s | 363, 375, 374 | 386, 399, 386 |
| `BenchmarkSet`, 200 connections, 4 cores: thousand requests/s | 78, 86, 70 | 31, 29, 30 |
| `BenchmarkSet`, 4 connections, 100 a pipeline: thousand requests/s | 505, 634, 497 | 321, 293, 312 |

A node's full load is 15,700 requests a second. An idle connection grew from 10.3 to 12.9 KiB, and one run of
`BenchmarkDelayedThroughput` gave 191 MB/s, against 372 to 528 earlier.

## Not kept, and not reached

- The guess was that `BenchmarkSet` fell because the watchdog missed partial saturation. Adding a worker
  when the loop sleeps under 20% of the time changed nothing (29, 30, 27 against 28, 28, 29). The profile
  shows 20 µs in each socket write, probably because each now wakes an idle client thread.
- `GOGC=300` at full load: 0.91, 0.87, 0.84 cores against 1.00, 0.84, 0.91, which is no clear gain. Mean writes
  were 2 to 3 ms faster in all three pairs, for 55 to 70 MiB more memory. It is not set.
- An idle node uses 5% of a core, not the 3% aimed for. It exchanges 240 replica messages a second in each
  direction and syncs 40 times, against about 40 probes and heartbeats, so those were left alone.
