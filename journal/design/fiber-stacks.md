# Stacks, threads and locks under load

This continues [front-end.md](front-end.md) and [saturation.md](saturation.md). All runs used 16 cores of a 32-core virtual machine that
other work held at a load average of 20 to 300. Where possible both versions therefore ran at once: three nodes of one and four of the other,
and then the reverse. Such a *mixed* figure is the geometric mean of the two CPU ratios, and has about 3% of noise.

## Idle connections keep no stack

With 15,494 unpipelined connections, about a tenth of the nodes' CPU was in functions that do nothing but return from a suspension. Each connection had two
coroutines, whose stacks had left the cache since their last use.

A connection's fibers now return when they are idle, and restart on the worker's most recently used stack (c2db78a). They keep a stack only inside a request or a blocked write.
Callbacks would have done the same, but a partial request, a login and `WATCH` would each have needed a state machine.

| Measure | Before | After |
| --- | --- | --- |
| Heap and stacks of an idle connection, with the client's end | 12.9 KiB, of 9,000 | 4.2 KiB, of 7,000 |
| CPU, mixed, on starved nodes | 1 | 0.96, which is within the noise |

A fifth of the plain on-sale, unpipelined, then ran whole at 1.094 / 1.54 floors and 0.238 CPU s per 1,000 writes. That CPU is no lower than in front-end.md.
Nodes and generator took 10 cores, 5.2 of them in the kernel. In proportion, the full rates would need 26 cores for the kernel alone, so 32 cores are unlikely to carry them.
They were not run. `io_uring` was not tried: the cost is in TCP, and entering the kernel is about 2%. BBR on client sockets was 0.2% of the booking profile.

## A saturated loop waited for clients

At three shares half of the cores idled. Timing each fiber showed the loop running for 55 to 61% of the time, and in the run queue for 17%.
Client readers ran for three times their CPU time, against 1.5 times for the others. The router's lock had 60% of all waiting for locks, and the loop took it for each reply.

Three sites, so that cores were free, with 119,000 reads/s and 105,000 booking writes/s offered; two alternating runs:

| Version | Writes/s | Mean write, ms |
| --- | --- | --- |
| A fiber that has run for 1 ms without a pause skips the queue (049b5bf) | 69,000; 68,100 | 361; 293 |
| Replies go to a fiber of the router, 16 under one lock, with prefetches (3e8617b) | 80,500; 75,700 | 257; 286 |
| Saturation is run time less idle time, so it outlasts a wait for the executor (5542e5e) | 87,900; 75,100 | 278; 291 |

The first row cut the loop's wait between steps in `BenchmarkSaturatedLoop` from 1,170, 878 and 1,498 µs at p90 to 487, 299 and 887. I guessed that this was enough, but the real loop suspends between batches,
which reset the count. The last row's gain is not clear from two runs; on seven sites the loop's time in the queue fell from 17% to 10% with the last two together.
There the 16 cores were full, and single runs answered 47,300 before and 41,700 after.

Readers still wait for each other at the router's lock. Queueing their submissions like the replies was rejected: a connection unblocks
the keys of an unknown write once its input is empty, and a queued command could then overtake that write.

## Page faults

While the heap grew after a rise in load, first touches of its huge pages took 7% of the CPU, in stalls of milliseconds on the loop and the store's writer.
A goroutine now faults in up to 48 MiB ahead of a growing heap (1d49fd2). Faults on other threads fell to 0.5%. The total is about the same, and the effect on latency was below the noise.
Touching the whole heap at the start would have made every idle node large.

## Not kept

| Change | CPU at one share, mixed | Remark |
| --- | --- | --- |
| One idle worker waits on a raw futex (0c7057a, removed in b266711) | 1.03 | The Go scheduler's wake-ups are 4.4% of the CPU, but they did not fall: most have other causes |
| `GOGC=300` | 1.02 | Collection is 2.5% of the CPU. In runs of 10 s the faults of 140 MiB more cost as much |
| A committed profile for the compiler | 0.98, 1.02, 0.98, 0.99 | The last three were on starved nodes. The build took 6 and 9 CPU minutes, none of which the tests can reuse. `make profile` records one |
