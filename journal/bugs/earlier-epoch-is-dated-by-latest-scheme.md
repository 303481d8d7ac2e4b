# Around a change of scheme, the earlier epoch's writes were dated by the new scheme

**Found by** a model that tested the restore to a time. It is open, and 8ff99cab has it too.

**Symptom.** All clocks were right. Links to one site took 400 ms, and those from it 10 ms. `scheme set` alternated `leaderless` and `leader`.
With an `--until` within about a second of a change, restores had that site's writes that were sent 195 ms after it. They lacked writes that were answered 170 ms before those were sent. Three of three runs showed it.
Runs passed with one scheme, with two schemes that have the same origins, and with symmetric links.

In one run, a backup that followed that site also lacked writes that were answered 180 ms before `--until`. The cause of that is not isolated.

**Cause**, confirmed by a trace in the simulator. `readHistoryClock` takes each site's `Origin` and `Offset` from the latest configuration. `dateProposal` applies them to every proposal of the checkpoint, whatever its epoch.
So a write of the `leaderless` epoch gets the leader's lag, and not that of its own site.

**No fix was attempted**, since no time was left to test one. The first to try: `ClockReading.GetLag` takes a position, and uses the roles of its epoch. `MaxLag` must then cover every epoch of the checkpoint.

**Test.** `nodesim.TestRestoreDatesWriteDuringSchemeChange` is an expected failure. Its check passes if the scheme stays `leaderless`.

**Later.** From cluster version 3 on, [barriers](../design/restore-barriers.md) close the open cases, and their tests pass.
