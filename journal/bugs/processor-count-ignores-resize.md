# The processor count ignored a resize

The fiber scheduler [raises `GOMAXPROCS` by one](../design/wakeups.md) for its polling worker. That call turns off the runtime's updates from the CPU affinity and the container's limit.
The scheduler's worker limit was also set only once.

**Fix.** Each second the scheduler reads the affinity and the text of the cgroup's quota. If either has changed, it lets the runtime compute the count, and adds one again.
A `GOMAXPROCS` in the environment turns that off. The test changes only the affinity; no change of a quota was run. A state machine keeps the limit on background readers with which it was opened.

**Cost.** One wakeup and about three small reads a second.

| Other option | Drawback |
| --- | --- |
| Call `runtime.SetDefaultGOMAXPROCS` periodically, and add one again | Each check stops all goroutines twice |
| Read the affinity and the cgroup's limit | It repeats the runtime's logic |
| Add no processor | The polling worker keeps one while it sleeps |

`TestProcessorCountFollowsResize` restricts a child process to one CPU. Without the scheduler, the count follows.
Its first version failed without the scheduler too, because package `testing` also sets `GOMAXPROCS`.
