# An import overwrote a hold's decrement, and exited 0

## Symptom

Found by a model that tested backup, restore, import and upgrade, for a resumed import. The scans of f111dd3 closed that case, and a model that tested the operator's tools after 387382e found two more: a hold that
ended before the last scan, and one on a seat that was already imported. The counter ended at 30,001 for 30,000 seats.

## Cause

The scans looked only for pending refunds, and skipped the source's own keys.

## Fix

The last scan also compares each slot in which the source has an integer or a refund. A refund or a release after the counter's write leaves another value, and a held or sold seat differs too.

A sale that is complete before the end, on a seat that the source lacks, leaves no trace. The import has then replaced an earlier write of the counter, as documented, and no refund is lost or doubled.

## Cost

Those slots are downloaded. Any client's write to an imported key in them makes a running import exit 1.

## Test

`TestImportReportsHoldWhoseDecrementItOverwrote`.
