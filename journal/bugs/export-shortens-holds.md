# An export of a first-release cluster shortened holds

## Symptom

Found by a model that tested backup, restore, import and upgrade. With a clock 20 s late, a hold of 60 s was exported with a deadline after 40 s.

## Cause

The export ignored the clock lag in the header of a row stream, which only a node of 358d835 sets.

## Fix

It adds the lag, as a restore does.

## Test

`TestExportDelaysDeadlinesByTheLagOfTheFirstRelease`, on streams that 358d835 wrote.
