# Transport and injected delay

## Problem

A write may spend about 6 ms over its floor, and a loaded node sends 500 frames a second to each of six
peers. On one machine the wide-area delay is injected as well, so any error or CPU cost of the injection
shows up in every latency and CPU figure.

All numbers are from a shared 32-core virtual machine with a load average of 5 to 11 from other work,
and `GOMAXPROCS=4`. "Seven processes" is a throwaway program, not in the repository: the transport, the
clock monitor and the router on ring7, each process sending 2 KiB every 2 ms to six peers. Variants ran
alternately, three times each.

## Where the delay is enforced

At the receiver. The frame carries its send time and the reader holds it until it is due. A sender that
held its own frames would lose them on SIGKILL, which no network does, and crash tests would never see a
dead origin's messages arrive. Since the due time does not depend on where a frame waits, full buffers do
not limit throughput: `BenchmarkDelayedThroughput` carries 372 to 528 MB/s at a 240 ms round trip.

A cut drops frames at the receiver and leaves the connection up. Real TCP would fail in both directions,
but the one-way fault is the harder case for the protocol.

## Timers

The Go runtime sleeps in `epoll_wait`, with a timeout in whole milliseconds.

| Lateness, `BenchmarkLateness`, one run | p50 | p99 |
| --- | --- | --- |
| `time.Sleep` | 587 us | 1,255 us |
| timerfd, through a goroutine and a channel (`timer.Timer`) | 109 us | 319 us |
| timerfd, awaited directly (`timer.Sleeper`) | 81 us | 537 us |

| Error of a 60 ms injected delay, `BenchmarkDelivery/delayed` | p50 | p99 |
| --- | --- | --- |
| `time.Sleep` | 581 to 631 us | about 1,200 us |
| `timer.Sleeper` | 58 to 59 us | 142 to 149 us |

With seven loaded processes the error is 65 to 75 us at the median, 0.39 to 0.52 ms at p99 and at most
3.8 ms. So the aim of 0.2 ms holds for the median, and for p99 only on a lightly loaded link.

## Wake-ups are the cost

CPU of one of the seven processes, in percent of a core. Each pair of columns differs in one change.

| Change | Without | With |
| --- | --- | --- |
| `Send` writes to the socket itself when the queue is empty | 52.0, 45.2, 47.0 | 40.3, 41.1, 37.2 |
| The reader pauses while no frame can be due, then reads many at once | 58.6, 50.2, 51.3 | 40.3, 41.1, 37.2 |
| `SO_RCVLOWAT` is raised during that pause, and the pause grows from 10 to 30 ms | 35.4, 39.0, 37.1 | 25.6, 25.3, 28.6 |
| The direct write is a raw system call, which does not wake the runtime's monitor thread | 25.6, 25.3, 28.6 | 23.3, 21.6, 23.3 |

The third row also includes the lower probe and heartbeat rates of `protocol-clock.md`, which remove
about 3% of the frames. Later runs of the final code, which also recorded each frame's lateness, gave 27 to 28%.

What remains is about 80 us for each frame sent and received, in processes that sleep between frames. A
hand-off between goroutines costs little by itself; waking a sleeping thread in a virtual machine is what
costs. Fewer frames, or threads that are busy anyway, are the remaining ways to lower it.

Wrong guesses:

- In one process with one link, the direct write showed no gain (283 against 263 us of CPU a frame, and
  77 against 71 us of latency). Only separate processes showed it.
- Pausing the reader was expected to remove the wake-up at arrival. It did not: the socket stays registered
  with the edge-triggered poller, which wakes a thread even if no goroutine waits. The low-water mark
  suppresses the event in the kernel.
- A raised low-water mark might have delayed acknowledgements enough to stall the sender's congestion
  window. With round trips of 14 to 54 ms and frames of 40 to 30,000 bytes, no frame was more than 3.3 ms late.

A wrapped connection, such as TLS, cannot be written without blocking, so it always uses the writer
goroutine. That is the "without" column of the first row.
