# Pipelined WATCHes had plain commands refused

**Found by** a model that compared recorded pipelines with those of 387382e. No release had it.

**Symptom.** On an idle cluster, one connection sent a watched transaction and a plain `SET` every 80 ms. Of 100 such `SET`s, 47 got `-OVERLOADED`, against none in 387382e.

**Cause.** `EXEC` blocked the reader until the pipeline's start deadline. The commands behind it share that deadline, so they were read too late.

**Fix.** `EXEC` waits for three quarters of that time. A `WATCH` that takes between 1.4 and 1.9 s now has its pipelined `EXEC` refused; 387382e allowed 0.65 s.

**Test.** `server.TestSlowWatchLeavesLaterCommandsTimeToStart`.
