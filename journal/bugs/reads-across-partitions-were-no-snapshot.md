# An MGET across partitions was no snapshot

Row W1, scripts `mget_is_no_snapshot_before_first_transaction`, `first_transaction_refuses_mget` and `mget_sees_partly_expired_cart`. Models that tested reads found them.

## How it showed

- Until a cluster's first transaction on several slots, two readers saw two counters advance in opposite orders.
- That first transaction made pipelined `MGET`s elsewhere get `-NOQUORUM`.
- With one slow clock, an `MGET` returned one key of a cart as expired, and another with the same deadline as held.

## Cause

The router skipped the watches until it knew of a transaction, and could not repeat a read from that mode once a later command had started.
Each part judged expiry by its own node's lower end and its own tombstones, although rule T11 applies a tombstone to all keys of a command.

## Fix

Every such read starts watches, and the other mode is deleted. Routers always send the flag that makes a router of 05be01f4 do the same.
Its part without a watch is refused, and it repeats the read.

A partition refuses a part if one of its keys has a tombstone, and the read then runs as a transaction, which applies T11.
Returning each part's tombstones and deadlines to the router would spare most of those transactions, but needs a new message format, and so would work only after the finalization.
Refusing every part that had run as a proposal was rejected: behind one transaction, all later reads of a pipeline run as proposals.

Cost: a cluster without transactions now pays one hop inside the site, and a second round trip for keys that are being written.
So does any such read of a key that expired in about the last 3 s, [until cluster version 2](tombstone-made-reads-transactions.md). The fix is not gated.

## Tests

`router.TestReadOfSeveralPartitionsStartsAfterAllWatches` and `TestReadOfSeveralPartitionsIsNeverRepeatedAfterALaterCommand`, on a router that knows of no transaction,
and `partition.TestPartOfReadIsRefusedIfAKeyHasExpiredRecently`. Eight more router tests expected the parts without watches, and now expect the watches or the pieces.
