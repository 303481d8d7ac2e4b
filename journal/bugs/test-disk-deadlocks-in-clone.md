# The in-memory test disk deadlocks in `Clone`

CI on cbe2d2a failed after `internal/storage/statemachine` reached the timeout of 600 s. The same commit had passed locally. Only the end of
the goroutine dump was kept.

**A wrong guess.** That end showed the parked goroutines of `TestUndecodablePayloadStopsTheMachine`, so `Machine.Close` after a failure was the first suspect.
600 runs of that test passed. Those goroutines never return by design, and only showed that the hang was in that test or a later one.

**The cause.** The five later tests, in six parallel processes, hung in one of about 35 runs. `TestOpenDeletesTheSpillOfACrashedTransfer` waited in
`MemFS.CrashClone` for `cloneMu`, while a background ingestion was in `MemFS.Link`, which read-locks that `sync.RWMutex` twice. A waiting writer blocks the second read lock.
`ReuseForWrite` and `Lock` nest in the same way. That CI hung at this very place is an inference from the package and the order of the tests.
Every power-loss test that clones a running store's disk was exposed. The product does not use `MemFS`.

**The fix** is in `disktest`, which excludes those three operations during a clone. Waiting for the ingestion in the one test would have left the others exposed.
`TestCloneIsConcurrentWithRecursivelyLockingOperations` deadlocks without the fix.
