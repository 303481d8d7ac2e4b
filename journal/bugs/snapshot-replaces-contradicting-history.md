# A snapshot replaced a contradicting history

**Found** by a model that tested [the bound on retained epochs](headers-grow-with-epochs.md) on real processes.

**Symptom.** After a wrong `trust-disk`, two of three sites served without an acknowledged write, and switched schemes 420 times. The third then returned with the write's only copy.
It installed a snapshot instead of halting, and `verify` passed, in two runs of two. The partition halted after 140 and 270 switches, and after 420 without the bound.

**Cause.** A replica kept the decisions of 256 discarded epochs. Before the bound, a quiet partition discarded none of its first 4,000 while a site was absent.

**Fix.** It keeps 8,192 until it has heard every site reach its floor. That covers a busy partition too. No format changes.

**Cost.** During such an absence, each log record with metadata grows by about 11 bytes an epoch, and by each seal.

**Tests.** `sim.TestRule16HistoryIsComparedAfterManyEpochs` and `replica.TestPastDecisionsAreBounded`.
