# The limits of a process

## Log output

A full pipe on standard error blocked the partition's loop inside a log call, and a closed one killed the node by SIGPIPE. `O_NONBLOCK` was rejected: the
flag is shared with every process that holds the pipe or terminal, and does nothing for a file on a hung disk. Lines now pass through a bounded queue. The
final error message does too, or a failed node would hang instead of exiting.

Two cases remain. Queued lines are lost in a crash, and the Go runtime writes a panic straight to standard error, where it waits for a full pipe.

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
