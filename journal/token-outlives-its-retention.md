# A token outlives its retention after reboots with wrong clocks

**Found by** a model, as a suspicion. An executor test confirms it. It was not run on real processes.

**Symptom.** A token is recorded while the interval is open, with an upper end two hours ahead. After the clocks are repaired and the retention has passed, a repeat still gets the recorded reply, for two more hours.

**Cause.** A token is dated by the upper end (rule T5), since any earlier date could drop it too soon and let its write run twice. Unlike a key's deadline, that date is never settled.

**Not fixed.** A settlement needs each token's start on its node's monotonic clock, and a way to lower a date in the token table, whose files are dropped by one rising bound.
That changes the row format, the backups and the proof that `RESOLVE` is exact. The present error loses nothing and repeats no write. It costs disk space, and delays the reuse of a token's name.

**Test.** `command.TestTokenFromAnOpenIntervalExpiresAfterItsRetention` is expected to fail.
