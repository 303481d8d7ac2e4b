# The processor count ignores a resize

This is not fixed. The fiber scheduler [raises `GOMAXPROCS` by one](../design/wakeups.md) for its polling worker. That call turns off the runtime's updates from the CPU affinity and the container's limit.
The scheduler's worker limit and the state machine's reader limit are also set only once.

| Option | Drawback |
| --- | --- |
| Call `runtime.SetDefaultGOMAXPROCS` periodically, and add one again | Each check stops all goroutines twice |
| Read the affinity and the cgroup's limit | It repeats the runtime's logic |
| Add no processor | The polling worker keeps one while it sleeps |

`TestProcessorCountFollowsResize` restricts a child process to one CPU. Without the scheduler, the count follows.
Its first version failed without the scheduler too, because package `testing` also sets `GOMAXPROCS`.
