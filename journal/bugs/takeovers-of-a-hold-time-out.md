# Concurrent takeovers of one hold timed out

Found by a model that tested the fixes of expiry.

## Symptom

60 clients each sent one transaction that expired a hold, set it again, and attached the client's own counter. With round trips of 150 ms and no fault, 36 got `-UNKNOWN` or `-NOQUORUM`.
With release 387382e, 42 did.

## Cause

A retry declared the counter that its last attempt had found. The first retry to execute replaced that counter, so all others lacked the new one.
[The previews of retries](seat-map-read-times-out.md) covered only those that one site assigned together.

## Fix

Every replica executes the attempts that lack keys, and now records the counters that they would attach. A retry declares those of its keys. It is a hint, so execution and the formats are unchanged.
All 60 then succeeded, as did 300 at once and 600 over 6 s, in one run each.

## Cost

A partition keeps up to 128 counters for each of about 1,024 keys. A retry, or a read that runs as a proposal, may declare some that it does not need. A write's first attempt is unchanged.

## Tests

`TestConcurrentTakeoversOfAHoldNeedOneRetry`, `TestRetriedRefundsAreBounded`, `TestEverySiteObservesAPayloadThatLackedKeys`, `TestRetryDeclaresTheCountersOfOtherRetries`.
