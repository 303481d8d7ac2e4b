# A burst of scripts that had become long stalled a partition

**Found by** the model that built the [measured costs](../design/measured-costs.md).

**Symptom.** 1,200 connections ran one script with a short loop, and then once each with a long one. The partition stalled for seconds, and other writes got `-UNKNOWN`.

**Cause.** Admission reserved the mean cost of the script's past executions. The first long one reported its cost a round trip after hundreds had been proposed.

**Fix.** Admission runs one in 13 operations that have a cost class without effect, and times it. A sample above eight times its reservation is charged, and the next 13 are timed too.
So about 13 costly operations pass untimed, whatever their share. The run only sets a cost, so no format changes.

**Failed attempt.** The first version still gave 600 to 700 `-UNKNOWN` on real processes. The reserve for slots without a waiting command was debited before the start had raised the cost, so hundreds of
scripts on distinct slots passed through it. It is now debited afterwards, which also covers the charges of the dry run. That version sampled one in 31 and charged at most 5 ms, too little for scripts of 20 ms.

Three sites 130 ms apart shared four cores. The other writes are 80 `SET`s over 4 s, at all sites. One run before, and two after:

| Script | Before: `-UNKNOWN` of scripts | Of other writes | Slowest other write | After: `-UNKNOWN` | Slowest other write |
| --- | --- | --- | --- | --- | --- |
| 150,000 iterations | 29 | 0 | 2.8 s | 0 | 1.0 and 1.3 s |
| 800,000 iterations, about 22 ms | 629 | 15 | 2.8 s | 0 | 1.3 and 1.4 s |

**Cost.** The admitting replica runs a thirteenth of its own site's scripts and collection commands twice, on its loop, and up to all of them if rare ones are far above their mean.
More of such a burst gets `-OVERLOADED`: 62 and 118 of the first row's scripts succeeded, against 450. The effect on throughput was not measured.

**What remains.** A cost that depends on rows which only the disk has is not seen, nor is that of a transaction across partitions. Each site admits its own 13.
The expected failure for transactions is `partition.TestScriptAcrossPartitionsThatBecomesLongStallsNoPartition`. Admission starts all of its 480 pieces, or 2.4 s at an assumed 5 ms each. It executes none, so it shows the cause and not the `-UNKNOWN`.

**Tests.** `partition.TestScriptThatBecomesLongStallsNoPartition` now submits real scripts. Its first version had only `return 1` and assumed a duration, so only a reservation of the worst case could pass it, which
`TestAdmissionReservesTheMeasuredCostOfAScript` forbids. `TestReserveIsChargedTheCostThatAStartAdds`, `TestSamplingReturnsToItsIntervalAfterAnUnderestimate` and `command.TestRunWithoutEffectToleratesOutdatedAndMissingRows` cover the parts.

## The timed run ignored guards

**Found by** a model that reviewed the fix, before its release.

**Symptom.** 150 connections sent a script of 300,000 iterations four times a second, behind a `CHECK` that failed or a token that was used. The script never had to run, yet 18% to 81% of them got `-OVERLOADED`,
and the median latency was over 1 s instead of 0.13 s. Three sites 100 ms apart shared busy cores; there were two runs of each guard.

**Cause.** The timed run skipped the token, the watches and the checks. Each sample was then far above the mean of the real executions, so every command was timed and charged.

**Fix.** The timed run stops where the execution would. No command was then refused, in one run of each guard.

**Cost.** A script is not timed while its guard fails on the rows in memory, which lag the execution. That includes a `WATCH` of the last few milliseconds.

**Test.** `command.TestRunWithoutEffectStopsAtAFailedGuard`.
