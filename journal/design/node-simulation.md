# Simulating whole nodes

## Problem

The seeded simulator ran only the protocol core, with a state machine of lists. Routing, admission, the planner, the sweep,
membership and the executor met each other only in tests on real processes. Those cannot enforce a time limit in CI: on a loaded
machine a correct build misses 4 s. So no default test held the product to its promises of progress.

## Options

| Option | Result |
| --- | --- |
| Step functions: make each driver a pure core, as `router` and `clock` have, and call them from the event queue of `sim` | Not built. `node`, `server`, `transport`, the sweep and Pebble are blocking code. Each would need a rewrite or a second copy |
| A clock interface passed to every package | Not built. It puts an indirect call on the write path, and cannot tell when all goroutines are idle |
| `testing/synctest` around `node.Run` | Chosen. Package `time` needs no change, and the benchmark's generator and checker run inside the same bubble |

The product needed these interfaces. A server pays a nil check in `Resume`, `GetQueueDelay` and `MeasureCapacity`, and an interface
call for the clock skew. Their cost was not measured.

| Interface | Reason |
| --- | --- |
| `node.Host` | The file system, listeners, dialer, boot clock and the memory that survives a kill |
| `fiber.SimulatedThread` | The scheduler waits in epoll. The simulated thread reuses its run queue, so priorities are the real ones. A build tag would have hidden the package from `go vet ./...` |
| `partition.Options.WrapMachine` | Simulated time stands still during computation, so admission would never see a busy loop |
| `timer.Mutex` | Time also stands still while a goroutine waits for a `sync.Mutex`. Three scenarios hung on locks that are held during a sleep |

A fiber finds its node through the profiler labels, which goroutines inherit. Passing a scheduler to every package that
creates a fiber would be more explicit, but a new fiber that missed it would run outside the bubble.

A goroutine cannot be killed. A kill therefore copies the disk and the proof memory, closes the sockets, and lets the old
process shut down on the originals. That also checks that a shutdown leaves no goroutine. The first version closed the listeners too,
which is a failure to the node, and leaked everything.

## Costs in simulated time

At one share of the booking workload, a profile gave 39 us a write at each replica, reads included, of which the loop had 47%.
The model charges 18 us an execution, 5 us a read, 30 ns a received byte, 4 us a system call and 2 us a turn. These are
estimates from that profile and were not fitted. They serve to produce saturation, not to predict throughput.

## Replay

| Build | Equal digests of all segments |
| --- | --- |
| Stock runtime, one thread | 0 of 3 runs. Slowest writes differ by up to about 20 ms |
| Overlay: seeded `rand`, `select` and timer order, no preemption; collections only at simulated seconds | 12 of 12 in one scenario, 8 of 12 in another |
| The same, and contexts cancel their children in creation order | 3 of 3 in each of 20 scenarios |

The remaining difference was first blamed on a new thread drawing a random number. That is patched too, but did not remove it.
A diff of two traces showed a client whose connections closed in another order: `context` keeps children in a map by address.

The overlay recompiles every package, which took 4 minutes of CPU on a busy machine without cgo, and 6 with it. Twenty scenarios
took 194 s of CPU there, 3 to 30 s each, and the profile is flat and mostly the product's. The overlay is made by text replacement, and
fails with a clear error if a Go release changes a line. Go refuses it for a toolchain inside the module cache.

## What it found

| Fault | Evidence | Fix |
| --- | --- | --- |
| A cluster with a round trip above 500 ms could not be initialized | Opening a stream takes two round trips, or three with TLS, and had 1 s | The timeout is four of the longest measured round trip |
| After a node had paused twice for over 2 s, retries at every site took 2.5 s, and some ended as `-UNKNOWN` | 2 of 60 random seeds, 3 s after the last fault. The retry lead included the stall tail | The lead leaves stalls out. The same seconds of those seeds: 247 and 601 ms |
| All sites stalled for 2 to 3 s after the last fault had ended | 5 of 100 random seeds. An old epoch waited for a voter that had restarted. It was connected again and so not failed, the long stall timeout applied, doubled in some, and each new epoch restarted it | A restarted voter of the oldest epoch selects the short timeout. All five seeds pass |

A single quick restart does not show the third fault under any of four schemes and six downtimes. Two restarts 200 ms apart under
`fixed-quorum` do: the slowest write falls from 1,193 to 870 ms.

Seen and not fixed then. [overload-lag.md](overload-lag.md) continues the first three:

- Of 80 further random seeds, one had a single refusal in the third second after the last fault.
- With the coordinator's outbound links at 20 kB/s for 2 s, writes at the other sites took 0.7 to 1.0 s, and one refund 1.5 s.
- When the leader's one-way delays stepped from 5 to 130 ms at 300 writes a second, 186 commands got `-OVERLOADED`, and the planner took 6 s.
- A node with an 80 times slower processor answered after 4.2 s.
- A cut-off coordinator delays a refund by 0.94 to 0.97 s, which leaves no slack.

## Wrong scenarios

- Random faults first held every site to the 4 s. A node that pauses for 2.7 s cannot answer a command that has already waited 2 s. Sites
  that are paused, slowed or powered off are now exempt in that scenario only.
- Links of 250 kB/s stopped causing refusals at 6,000 writes a second, so the scenario failed its own check for an overload. It now has 125 kB/s.
- Among three sites, a wipe and another site's reboot need `trust-disk`, as documented. Three sites now get no wipe.
- The first planner scenario changed uniform delays to those of ring7 under `auto`, and passed with the planner disabled: `advance-close` is
  within 3% of its best on stale offsets. One of its seeds ended at a p99 of 1.37 floors. The scenario now moves a pinned leader, and mutations check that limits depend on their mechanisms.
- The mutant without an admission limit was first checked by the saturation scenario, on the stock runtime. In three runs it passed once, failed once and timed out after 5 minutes once.
  The limiter's deterministic test now catches it.

## Outcomes as types

The router compared reply bytes to recognize `-UNKNOWN` and `-OVERLOADED`, and a moved slot was a reply with a magic prefix. Replicas, routers
and their links now pass `router.Reply`, whose outcome is the replica's own type. It costs one byte for each forwarded reply. The router's callers still get RESP,
and `server` still compares it once, to count the unknown writes that it has sent.
