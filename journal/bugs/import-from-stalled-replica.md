# An import from a stalled Redis replica exited 0 with an old value

## Symptom

Found by a model that tested unconfirmed leads in the operator's tools. The replica's link stalled between the two scans, and a key changed at the primary.

## Cause

Both scans waited for the replication offset to pass its value at the start, so the second never waited.

## Fix

The second scan reads the offset again. That costs up to one ping period of the primary, by default 10 s.

## Test

`TestRedisImportChecksTheServer`, with a primary that sends no pings.
