# A right clock was corrected backwards after a suspend

**Found by** a model that tested the fixes of failure detection, in the simulation of package `clock`. It was not shown on real processes, which would take a suspend.

**Symptom.** `TestIntervalContainsTheTrueTimeUnderRandomFaults` failed for 28 of seeds 0 to 2,999: a node corrected its right wall clock backwards, by up to seconds.
Until its next update, at most 250 ms later, it could accept an outdated stamp, or report the wrong correction in a probe.

**Cause.** Between updates, the holdover took the wall clock's net step for the length of a suspend. A clock that had been ahead, and was repaired as the system resumed, hid the suspend.

**Fix.** The holdover also allows for the suspend that the system reports. That takes a system call for each probe, and for each reading of a clock that is ahead of its holdover.

**Test.** `clock.TestClockThatIsRepairedAfterASuspendIsNotCorrected`, with a mutation. The 28 seeds pass.
