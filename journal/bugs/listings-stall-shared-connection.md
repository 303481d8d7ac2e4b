# Listings between writes stall a shared connection

Open. A model that reviewed the [order of listings](pipelined-reads-out-of-order.md) found it. That fix caused it, so 05be01f4 does not have it.

## How it showed

One connection sent 90 `SET`s and 10 `SCAN`s a second for 10 s, at a round trip of 150 ms, as the callers of a multiplexing client do. In two runs the slowest reply took 21 s; on 05be01f4, 0.2 s.
With one `SCAN` a second it took 0.5 s. No command got an error.

While one partition was losing its majority, a `SET` of another partition behind a `DBSIZE` got `-OVERLOADED` after 2 s. On 05be01f4 it succeeded.

## Cause

A connection starts no listing while a write is in flight, and no write while a listing is. So it completes one listing in two round trips.
Its backlog advances steadily, and so never reaches a deadline.

## Possible fixes

- Order a listing with its session's writes in the replica, as a key would. That keeps one round trip, but a listing reads a checkpoint and no position.
- Return to the documented difference of 05be01f4, in which a pipelined listing can miss an earlier write.

Dropping only the wait of later writes would double the rate, and still leave a limit of a few listings a second.

## Test

`nodesim.TestListingsBetweenWritesAreAnsweredWithin4Seconds` is expected to fail.
