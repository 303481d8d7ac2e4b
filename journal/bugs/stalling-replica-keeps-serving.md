# A stalling replica kept serving under `auto`

**Found by** a model that compared the manual with that of 387382e.

**Symptom.** A replica that paused for 120 ms in 300 still served after 4 s, so its own clients waited for the pauses. Under a preset it stood by.

**Cause.** [Work on latency](../design/peer-delay.md) exempted a replica that ran more than half of the time, since a delegate isolates it more cheaply.

**Fix.** The exemption is undone. `auto` still gives a delegate to a site whose stalls stay below the threshold for standby.

**Cost.** The others lose its vote. With Singapore at 100 ms in 300, their operations in the simulator take 1.06 / 1.26 floors over the first 14 s. With the delegate their writes took 1.02 / 1.21.

**Tests.** `sim.TestStallingReplicaStandsByUnderAuto`. `TestStutterCostsNoMoreThanAnyMajority` had required that Singapore keeps serving with those pauses.
That pattern moved to `TestSiteWithLongPausesLeavesAndCostsNoMoreThanCrash`, and 70 ms in 300 took its place under the same bounds.
