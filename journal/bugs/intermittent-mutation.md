# A mutation survives now and then

**Found** by CI, in which "body: older runs hide a streamed batch" survived once.

**Cause.** Its test reached the store through the machine, and asserted neither that a run was pending nor that the batch was streamed. A background
ingestion could take the runs first. The runner also used cached test results, which hid such cases in repeated runs, and property tests drew new cases in each run.

**Fix.** `store.TestStreamedBatchOverridesPendingRun` calls the streamed path directly, and asserts that one run is pending. The runner passes `-count=1` and a fixed seed,
and runs each test once on the original source.

A reviewer later saw "rule 10: a keyless read takes an import above the checkpoint" survive the 150 seeds of `sim.TestHandoverSeeds`.
`replica.TestRule10KeylessReadWaitsUntilImportIsStable` now constructs that state.

## A second case

"idle: a connection with a request in flight is replaced" survived once, on a busy machine. Its test did not wait until the connection's reader was back at its socket, and a reader that is still
dispatching also prevents the replacement. The test now waits for that state, and checks the candidate directly.
On two busy cores the mutant survived 2 of 74 runs of the old test. It survived none of 200 runs of the new one, on a busy machine.

## A third case

"coordinator: a blocked sweep is not detected" survived once on a busy machine. Its test passes whenever the coordinator changes, which by reading a silence of 200 ms can cause too.
The mutation now names the watchdog's deterministic test. The other test still runs.

## Simulated nodes on the stock runtime

Twelve mutations name a test of `internal/nodesim`, and four of those tests have latency limits. The runner built them with the stock runtime, on which a seed's schedule differs in each run, and
[one such mutant](../design/node-simulation.md) had already given three different results. A model that searched for intermittent tests saw no wrong verdict in 279 runs, only 24 of them of those four tests.
The runner now builds these tests with the overlay of `make simulation`, which replays a seed, [now without exception](simulation-does-not-replay.md). `TestOnlyNodeSimulationGetsTheDeterministicRuntime` checks that.

## Four more changes of the coordinator

A model that read the mutations' tests found the third case's cause in four more. Each mutant passed if anything changed the coordinator within 20 or 60 s.

| Mutation | Test now |
| --- | --- |
| "a blocked planner is not detected" | `partition.TestOnlyBlockedPlannerRequestsResignation`, in simulated time. The other test still runs |
| "a coordinator with an open interval keeps its role" | `partition.TestSweeperRequestsResignationOnlyIfAPeerHasAgreedTime`, likewise |
| "a blocked slot migration is not detected", "a failing comparison is not detected" | The fault of `node.TestJobFinishesAtNextCoordinator` lasts until that job's watchdog has resigned. Any other change of the coordinator restarts the watchdog, so the test then waits 2 minutes instead of 1 |
