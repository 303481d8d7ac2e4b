# One expired key got pipelined MGETs refused

A model that reviewed the [fix of reads across partitions](reads-across-partitions-were-no-snapshot.md) found it. That fix caused it, so no release has it.

## How it showed

On an idle cluster of two partitions, one connection pipelined 2,000 `MGET`s, each of which named a key that had expired a second earlier. In each of two runs 1,231 got `-OVERLOADED`.
An `EXISTS` of that key and 6,000 keys of 3,900 bytes exceeded the limit of a transaction's input. 05be01f4 answers them all.

## Cause

Any tombstone made the read a transaction. Transactions on one key share a window of 512 pieces, and a connection does not pace `MGET`s by it.
A key with a short time to live that is set again always has a tombstone.

## Fix

A part's reply starts with its latest tombstone and its earliest deadline, unless it has neither. The router repeats the read only if a deadline is not after a tombstone,
which is the only case in which rule T11 changes the reply. The comparison reads no clock.

The router requests those 17 bytes by a bit of the watch's ID, from cluster version 2 on. Until the finalization any tombstone still makes a transaction.
So does a key that is being written, at any version.

## Tests

`router.TestReadIsRepeatedOnlyIfATombstoneExpiresAKeyOfAnotherPart`, `TestPartsRequestExpiryBoundsFromClusterVersion2` and `partition.TestPartOfReadReportsItsExpiryBounds`.
