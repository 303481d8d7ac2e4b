# Listings between writes stall a shared connection

A model that reviewed the [order of listings](pipelined-reads-out-of-order.md) found it. That fix caused it, so 05be01f4 does not have it.

## How it showed

One connection sent 90 `SET`s and 10 `SCAN`s a second for 10 s, at a round trip of 150 ms, as the callers of a multiplexing client do. In two runs the slowest reply took 21 s; on 05be01f4, 0.2 s.
With one `SCAN` a second it took 0.5 s. No command got an error.

While one partition was losing its majority, a `SET` of another partition behind a `DBSIZE` got `-OVERLOADED` after 2 s. On 05be01f4 it succeeded.

## Cause

A connection started no listing while a write was in flight, and no write while a listing was. So it completed one listing in two round trips.
Its backlog advanced steadily, and so never reached a deadline.

## Fix

A listing and a write now wait for each other only if they have a slot in common, and a connection sums those waits. From 1.5 s on, no listing waits:

- A page of `SCAN` is confined to the slot of its cursor, as is a `KEYS` with a hash tag. A page may end anywhere, so its reply is exact and in order.
- A listing that would still have to wait gets `-OVERLOADED`. That is any `DBSIZE` or other `KEYS` behind an unanswered write.

The sum counts the waits since the command arrived, so the next pipeline starts at zero. No write is refused, and no listing runs out of order.

| Option, not built | Why not |
| --- | --- |
| Drop the wait of later writes, or overlap the barrier with the earlier ones | That doubles the rate, and leaves the delay unbounded |
| Read a snapshot at a position between the connection's writes | A write that is proposed again passes that position, and a cut that splits a transaction must move. Both are known only after the later writes have run |
| Correct the reply by an ordered read before each later write | That doubles the writes, cannot correct `DBSIZE`, and lets `KEYS` show half of a transaction |

## Cost

One pipeline that alternates writes with more than about three `KEYS` or `DBSIZE` gets refusals at a round trip of 150 ms, and a shared connection gets them above about two a second.
05be01f4 answered those, but out of order. A write still waits for a listing of a partition that is losing its majority. Ordinary commands store four more fields in their request.

## Tests

`nodesim.TestListingsBetweenWritesAreAnsweredWithin4Seconds`, `TestSharedConnectionWithListingsIsAnsweredWithin4Seconds` and `server.TestLateListingsAreConfinedOrRefused`.
The expected failure for the [refusals](#cost) is `nodesim.TestPipelineOfAlternatingWritesAndListingsGetsNoError`: 7 of 20 commands get `-OVERLOADED`, with `KEYS` as with `DBSIZE`.
