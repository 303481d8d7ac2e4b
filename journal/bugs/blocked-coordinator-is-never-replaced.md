# A blocked coordinator was never replaced, and a panic could hang

**Found** by models that reviewed the code, at 387382e.

**Symptoms.** A coordinator whose handover, planner or comparison was blocked kept its role, so fenced slots stayed fenced. A node that panicked while its standard error was a full pipe never exited.

**Causes.** Only the sweep counted its failures toward a resignation. The Go runtime writes a panic with a blocking call.

**Fixes.** Every job has a [watchdog](../design/coordinator.md#one-watchdog-for-every-job). A thread outside the runtime [ends a process](../design/process-limits.md#crash-output) that has stopped running goroutines. Those entries have the options and costs.

**Tests.** `partition.TestWatchdogResignsOnlyWhileCoordinatorIsBlocked`, `partition.TestCoordinatorWithFaultyPlannerIsReplaced`, and `TestCrashExitsWithAnyStandardError` in `cmd/onetrip`.
