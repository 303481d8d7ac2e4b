# Three failures in a row refuse transactions at healthy sites

**Fixed** in the simulator. Found by a model that reviewed the fixes for failovers. No answer was wrong.

**Symptom.** Tokyo, Mumbai and Oregon were paused about 0.7 s apart, while every site sent `MSET`s across three partitions. The other four sites were a connected majority throughout.
They replied `-NOQUORUM` to 1 to 4 of about 340 commands in 4 of 10 rounds, and their slowest commands usually took 2.2 to 2.6 s. A build from before 1895d4e0 did so in 2 of 5 rounds.
Five rounds with simultaneous pauses had no error, and neither had five with gaps of 0.5 s. A recorded history with a kill, a partition and a pause within a second had ten such refusals, those that were read after about 1.95 s.

**Cause, in the simulator.** Each failure comes just before the recovery from the previous one ends. `repeatOffers` allowed a partner five rounds, which cover one failover, and then refused the piece.
Gaps of 540 to 680 ms show that. With the request timeout there, the gaps of 600 and 680 ms had no refusal. Turning off rule X14's refusal changed nothing.

**Rejected.** That longer timeout would also delay the refusals while a partner really has no majority. On real processes it had no error in seven rounds, but no command took over 1.3 s in those, so they prove nothing.

**Fix.** A site's failure gives every partition a new epoch, so the five rounds restart with each epoch of the piece's own partition (`mayAwaitFailover`). The outage of only a partner starts no such epoch, and is refused as early as before.
A piece with under a round left is still returned, so that its router chooses the refusal.

**Cost.** If a partner is silent within five rounds of a new epoch, its transactions move to another site, or are refused, up to five rounds later.

**Limits.** Staggered failures of only a partner's nodes do not restart the timeout. The fix was not measured on real processes.

**Test.** `sim.TestStaggeredFailuresOfThreeSitesFailNoTransactionElsewhere`, in which 15 of 114 transactions were refused before the fix. A first version without the last condition had no refusal at 26 gaps from 300 to 1,300 ms.
