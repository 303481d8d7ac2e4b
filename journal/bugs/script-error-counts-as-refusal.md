# A script's own error counted as a refusal

Row R1: `script_error_counts_as_refusal`. A model that tested the reports found it.

A script that replied `UNKNOWN seat` made `/health` critical, and raised `onetrip_errors_total`.

## Cause

The server classified a reply by its first word.

## Fix

By the outcome of a reply, the router replaces the bytes of a forwarded refusal with its own constant, as it did for `-UNKNOWN`. The reply to a script counts only if it has the address of such a constant.
That costs a comparison with five texts for each refusal.

The two refusals for an unknown time are results of an execution, and have no outcome of their own. They count by their exact text, so a script that copies one whole still counts.
Leaving them out would hide a clock fault from a cluster that runs only scripts, and an outcome of their own would change how pieces and pipelines are routed.

Tests: `TestErrorOfScriptCountsAsNoRefusal`, `TestOnlyOutcomeMakesForwardedReplyRefusal`.
