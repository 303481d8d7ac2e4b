# `KEYS` and `DBSIZE` showed half of a transaction

Row W14: `keys_shows_half_of_transaction`. A model that tested the documented limits found it.

While one key was renamed back and forth between two partitions, about a tenth of the replies had no key, or two.

## Cause

Each partition answered its part at a position of its own.

## Fix

From cluster version 2 on, a `KEYS` or `DBSIZE` of several partitions reads a cut (rules X18 and X19). The client's node pins one snapshot of each partition at a common timestamp,
checks that they split no transaction, reads them and releases them. It takes at most two cuts at once, and the commands that wait meanwhile share the next.

| Option | Why not |
| --- | --- |
| Watches, as for `MGET` | A listing has no keys, so any transaction would refuse it, and it cannot run as one instead |
| Read as before, and compare the positions afterwards | Under a steady load of transactions the parts almost never agree |
| The whole cut of a backup | It pins at every replica, a second ahead. It also withholds replies (rule X24), so a client that polls `DBSIZE` would delay every write |

## Cost

Ordinary reads and writes are not affected, nor are `SCAN`, a pattern with a hash tag, or a cluster of one partition.

- A listing waits for the barrier and then for the cut. In the script's 15 s a connection got 143 replies instead of about 430.
- Each cut opens four streams for each partition, and scans the stored inputs of transactions.
- If the site's replica does not serve, [another site takes the cut](concurrent-listings-were-refused.md#a-third-cause-calls-across-the-wide-area), which adds a round trip.
- Each distinct pattern takes one call to each partition, and a cut has up to 128 calls in flight. A review found them [sequential at first](concurrent-listings-were-refused.md).

## What remains

`STALEGET` is the opt-in weak read, and `SCAN` spans many calls. Both can show half of a transaction, so the script still exits with 1, for `STALEGET` alone.
Without X24, a listing can have only the later of two unrelated writes that are both concurrent with it, as before.

Tests: `TestKeysAndKeyCountSplitNoTransaction`, `TestKeyCountReadsAnotherSiteWhileANodeIsDown`.
