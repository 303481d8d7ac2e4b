# `KEYS` omitted a key that was renewed in time

A model that reviewed the [listings at a cut](keys-shows-half-of-transaction.md) found it. That fix caused it, so 05be01f4 does not have it.

Two keys had a TTL of 600 ms, and a `PEXPIRE` renewed each every 150 ms, which was the round trip. All 205 renewals replied 1.
At a site with one of its two nodes down, 11 of 12 replies to `KEYS *` lacked a key. On 05be01f4, none of 36 did.

## Cause

The pinned snapshot has no renewal after the cut, but its deadlines were judged by the time of the scan. That follows the cut by the slowest pin and one more call.

## Fix

Each replica reports the lower end of its interval from before its barrier, and all scans use the lowest. That takes no further call.
The client's node cannot supply the time, since it may have no replica, and then exchanges no probes.

Test: `TestKeysListsRenewedKeysWhileANodeIsDown`.
