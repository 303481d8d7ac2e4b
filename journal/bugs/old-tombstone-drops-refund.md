# An older tombstone dropped a new hold's refund

Found by a model that tested the fixes of expiry. No release had it.

## Symptom

A counter expired just before all sites rebooted. Six returned, three with clocks 30 s behind. The counter was set again, and a hold of 1 s was placed. The hold ended without its refund.

## Cause

Under an open interval the sweep [settles an elapsed duration](conditional-expire-in-open-interval.md) at its lowest deadline. That was 29 s before the hold was placed, and so before the counter's [tombstone](expired-counter-returns.md).

## Fix

The sweep does not settle such a write's keys by their duration. They end once the interval closes, or its lower end passes their highest deadline.

## Cost

Those keys pass late by up to the interval's width, like the final deadlines of that time. A deadline just after the tombstone would wait for the lower end too.

## Test

`TestElapsedDurationIsNotDatedBeforeAnOlderTombstone`.
