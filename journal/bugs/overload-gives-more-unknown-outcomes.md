# A severe overload of the processors gives `-UNKNOWN` more often

**Open.** A suspected regression, **found** by a model that ran the reproductions of fixed bugs.

**Symptom.** Seven nodes share two cores, and each gets 32,000 pipelined `SET`s a second for 20 s. Only `-OVERLOADED` is promised.
At 6a67d0c6 all 8 runs kept that. Builds from f3b454ee to 19093638 broke it in 7 of 15 runs, with 189 to 65,599 `-UNKNOWN` and up to 81,745 `-NOQUORUM` among 1.3 to 4.5 million replies.
The machines were shared, and the runs with the largest counts had no run of 6a67d0c6 beside them. Of seven runs of each side by side, 19093638 failed two, with 189 and 429 `-UNKNOWN`.

**Cause.** Not traced. The earliest failing build differs from 6a67d0c6 on this path only by [rule 22](unknown-write-follows-earlier-epoch.md), which holds writes after a change of epoch.
The rule stays, since the old bug lost acknowledged writes.

**Test.** `TestSuddenOverloadOfSlowProcessorsAdmitsNoWriteThatTimesOut` is expected to fail with the same symptom. It failed before too, so no test shows the rise.
