# One connection's repeated `MGET` made its node refuse other clients' writes

Found at 387382e by a model that tested the clients.

## How it showed

One connection pipelined 100 equal `MGET`s of 5,000 keys without hash tags. At f111dd3, 556 of 773 `INCR`s of other connections got
`-OVERLOADED`, and so did nearly all of the `MGET`s.

## Cause

Before the router sends a command that shares a key with an unanswered read of several slots, it sends that read again as one operation for
each slot. The connection's limit of 8,192 operations counted the read as one, so hundreds of thousands reached the partition's inbox.

## Fix

Such a read counts one more operation for each of its keys, so the parts in flight stay within the limit.

Two options were rejected by reasoning. Splitting only while slots move is too late: a router may first learn of a move from the refusal of that read.
Not splitting behind an equal read leaves the same problem for overlapping ones.

## Cost

A connection reads about 8,192 keys of several slots in each round trip, as it does with `GET`. Reads of one slot are unaffected,
and [later](disjoint-reads-fall-behind.md) so were those whose keys no later command shares.

## Test

`server.TestReadOfSeveralSlotsCountsOneOperationForEachKey`.
