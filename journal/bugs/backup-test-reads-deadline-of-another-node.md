# A backup test asked one node for a deadline that another had set

## Symptom

`TestTransfersFromAnOpenIntervalKeepEveryDeadline` failed in a run of `.ci/run`. Its `PTTL` got `-NOQUORUM no majority of sites has agreed on the time of this deadline` for a minute.

## Cause

The test was wrong. Under an open interval, [only the process that set a relative deadline](ttl-is-wrong-in-open-interval.md) reports the remaining time (rule T14).
The test sent the `SET` and the `PTTL` to site4, and assumed that site4 proposed the `SET`.
In that run the first epoch after the reboot lacked site4, which therefore forwarded the `SET` to another site. It then joined, and rightly refused each `PTTL`.

## Fix

The test repeats the `SET` after that refusal. It still requires a reply from site4, within the same bounds.

## Test

With site4 started 2.5 s after the others, only the site that had proposed the `SET` reported its `PTTL`, in 4 of 4 runs.
With that delay the test failed 1 of 2 cases before the change, and none of 10 after it.
