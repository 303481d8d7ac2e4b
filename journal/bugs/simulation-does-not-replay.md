# `make simulation` did not replay every seed

**Found** by running 187 of its 342 tests twice at the same time, at bce75fd3, and comparing their output. About 25 simulations differed. None failed,
but `TestHotShowAtSevenSitesDoesNotDelayOtherShows` had a mean of 1.195, 1.205 or 1.213 floors, against a limit of 1.22.

| Cause | Affected | Fix |
| --- | --- | --- |
| A processor's run queue holds 256 goroutines, and an overflow moves half of them behind all later ones. A goroutine of the runtime, woken by real time, could take one of those entries and so shift the overflow | Any simulation in which over 256 goroutines become runnable at once, as at a node's crash or with a thousand connections. This is probably also the [unexplained case](../design/fault-tests.md#a-second-search) of a7a162a | The overlay makes the local and the global queue one FIFO queue |
| `t.TempDir` draws its name from the seeded generator. If another run of the same test has that directory, or has left it behind, it draws again, and every later random number differs | Simulations with backups. A mutant and its original run at the same time | Each child process has its own temporary directory |
| `/metrics` had the real memory and CPU time of the process, so the size of its reply varied | The digest of simulations whose load reads the metrics | A simulated node omits those series |

The overlay also keeps `sync.Mutex` from entering its starvation mode by real time. No difference was traced to that.

**Wrong guesses.** `crypto/rand` in the IDs of jobs changed nothing. Nor did maps with pointer keys: a runtime that reported each iteration of one with over 8 entries,
whose order depends on addresses, found only two in three simulations, and neither order has an effect.

**Test.** One of the two runs of `TestSeedReplaysExactly` now has a goroutine outside the simulation that wakes every 100 µs. With the earlier overlay, that changed the digest in every run.
