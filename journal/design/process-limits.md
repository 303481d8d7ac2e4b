# The limits of a process

## Log output

A full pipe on standard error blocked the partition's loop inside a log call, and a closed one killed the node by SIGPIPE. `O_NONBLOCK` was rejected: the
flag is shared with every process that holds the pipe or terminal, and does nothing for a file on a hung disk. Lines now pass through a bounded queue. The
final error message does too, or a failed node would hang instead of exiting.

Queued lines are lost in a crash.

## Crash output

The Go runtime writes a panic straight to descriptor 2, with a blocking call. A node whose standard error was a full pipe, and which got SIGABRT, was still
there when the test killed it about a minute later. A supervisor that waits for an exit never restarts such a node.

| Option | Verdict |
| --- | --- |
| Reopen `/proc/self/fd/2` with `O_NONBLOCK` | Not built. It fails for a socket, which is what systemd passes, and truncates a long trace even for a working reader |
| Point descriptor 2 at a file, and log the file at the next start | Not built. The trace leaves the log, and a hung disk blocks it too |
| `debug.SetCrashOutput` to a monitor | Not built. The runtime writes to descriptor 2 first |
| A child process that relays descriptor 2 | Not built. A container's end kills the child before it has written the trace |
| A kernel timer with a fatal signal, which a goroutine postpones | Not built. It would kill a node that was only paused |
| A thread that the runtime never stops, which exits after ten missed heartbeats of 1 s (chosen) | Descriptor 2 stays as it is, and its kind does not matter |

The thread is a goroutine that calls `runtime.entersyscall` and never returns. That function is internal, but the runtime's source promises to keep it and its signature.
The thread first counted futex timeouts of 1 s, and a heartbeat was a wake-up. A review found that ten pauses in a row could end a healthy process: each counted as a timeout,
and a wake-up between two waits was lost. With one CPU and at most 1 ms between the pauses, 6 of 6 processes exited; with 5 or 20 ms, or with all CPUs, none of 18.
A heartbeat is now a counter. Once it is overdue the thread polls it 800 times, every 10 ms, so a pause counts as 10 ms. The exit follows a crash by 9 to 12 s.

A fatal error, such as the unlock of an unlocked mutex, prints its first line before it stops the other goroutines. The heartbeat would continue until the next
garbage collection. It therefore calls `print("")`, which waits for the lock that the blocked thread holds.

Counterexamples: a runtime that runs no goroutine for 10 s for another reason also ends the process, with no message. Any crash is safe, so that costs a restart.
A trace that takes over 10 s to write is truncated. Systems other than Linux have no such thread.

## Descriptors

Only client connections were bounded with the limit in mind. Admin connections and streams had no bound, peer handshakes could take the whole reserve
of 1,024, each store could cache about 1,000 tables, and the log kept every full segment open. Each now has a fixed share, and the log closes full segments.

| At the admin bound | Verdict |
| --- | --- |
| Stop accepting, as `netutil.LimitListener` does, or refuse the new connection | A leak fails `/readyz`, and an orchestrator then removes a healthy node |
| Close the oldest | A burst of leaks ends a running backup |
| Close the one idle for longest, where a request counts as use for 15 s after each write (chosen) | Stalled requests lose that protection by themselves |

The reserve grew to 4,096, so that the share of tables stays near Pebble's default. An iterator keeps its tables open beyond that share, and the links to peers
have no bound of their own. A limit of a few hundred is therefore enough only for a small cluster with little data. The shares are computed at start.

## Memory

The allocation that carries the [huge page advice](huge-pages.md) was a `make`. The runtime clears all of an allocation if any of its pages was used before.
`strings.Builder.Grow` allocates without clearing. Peak resident memory in 100 starts of one node, with 1,056 MiB advised in both:

| | Range | Starts above 500 MiB |
| --- | --- | --- |
| `make` | 35 to 1,055 MiB | 9 |
| `Grow` | 37 to 44 MiB | 0 |

My first test called the function twice, and passed with `make` too: the runtime knows that returned pages are zero. It needs freed pages that are not yet returned.

The cache's default and the Go memory limit now follow the control group. The runs below give each node the values of a 256 MiB limit (a cache of 32 MiB,
and `GOMEMLIMIT` of 144 to 148 MiB) and read `VmHWM`. No control group enforced it, and `VmHWM` omits socket buffers. One run each, on a shared machine.

Seven sites, the on-sale at scale 0.02 with values of up to 2 KiB for 70 s, one site down for 45 s:

| | Peak MiB | Collections at one node | Its CPU s |
| --- | --- | --- | --- |
| The soft limit alone | 214 to 239 | 181 | 52 |
| The retained log and the overlay's cache follow it | 172 to 184 | 70 | 46 |
| The same without cgo | 154 to 162 | 72 | 45 |

Three sites, 200 connections that overload one of them with pipelined `SET`s for 14 s. Peak MiB of that node:

| Value | Before | Router and client buffers follow the limit |
| --- | --- | --- |
| 100 bytes | 206 | 208 |
| 2 kB | 222 | 219 |
| 500 kB | 377 | 238 |

The two bounds of the last column were not measured apart. Before them, the heap profile had 84 MB in waiting payloads and 15 MB in input buffers.

A node with 8 GiB gets a soft limit of 4.6 GiB, over four times its heap at the full load, so its collector should run as before; that was not measured. My first
formula forgot that Pebble's block cache is on the Go heap without cgo. With a cache of 56 GiB in 64, it left 0.4 GiB beside that.
