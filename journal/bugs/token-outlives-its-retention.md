# A token outlives its retention after reboots with wrong clocks

**Found by** a model, as a suspicion. An executor test confirms it. It was not run on real processes.

**Symptom.** A token is recorded while the interval is open, with an upper end two hours ahead. After the clocks are repaired and the retention has passed, a repeat still gets the recorded reply, for two more hours.

**Cause.** A token is dated by the upper end (rule T5), since any earlier date could drop it too soon and let its write run twice. Unlike a key's deadline, that date is never settled.

**Not fixed.** A settlement needs each token's start on its node's monotonic clock, and a way to lower a date in the token table, whose files are dropped by one rising bound.
That changes the row format, the backups and the proof that `RESOLVE` is exact. The present error loses nothing and repeats no write. It costs disk space, and delays the reuse of a token's name.

**Failed attempt.** A prototype in the executor stored such a token as an ordinary row, with a second row in the expiry index, and the sweep moved its dates back to the first closed upper end. The test below passed. It was discarded:

- A repeat after the settlement got the error for a different command, because the fingerprint includes the creation time. Lowering only the deadline would put the wrong date into the slot's horizon, and `RESOLVE` of every new token there would reply `forgotten` until then.
- After an interval that was open for 50 minutes, the token was still valid past its retention. An exact date needs the start on the monotonic clock in each record.
- 960 tokens took 2,880 rows and 60 sweep proposals, instead of 960 and 1. [Ordinary rows](../design/token-table.md#measurements) cost up to ten times the CPU, and every token would pay that while the cluster is already degraded.

No counterexample shows that a fix is impossible.

**Resolution.** The retention is now defined as a minimum, which is all that a retry needs. `command.TestTokenRetentionIsAMinimum` checks it, and the bound of the excess.
