# The change feed

## Problem

A subscriber to keyspace notifications missed 200 of 5,300 writes in a failover, and an outbox has no refunds. A consumer needs every change with its value and cause, from a cursor that is valid at any site,
within a second of one share, for under 10% more CPU.

## What is recorded

Only the last option was built. The others were rejected by reasoning.

| Option | Against |
| --- | --- |
| The row changes of a following backup | A row has no cause. `WATCH`, tombstones and sweeps write rows that change no key. A small write to a collection is pages, which a consumer without the other pages cannot read. Tokens are most of the bytes |
| The committed proposals, executed by the consumer | It would need the whole state, and the inputs of other partitions |
| A diff of the pages at the node | It needs the previous pages, and loses the operation of a range removal |
| Logical changes, recorded by the executor | Each execution path must pass through `commitEntries` |

So the feed and `backup --follow` do not share their content. They share positions, frames, the failover of a stream, and the rule that a slot's history is that of its versions.
The feed does not use barriers: they withhold replies, and no write may wait for a consumer.

- **The changes share the buffer of the key events,** which every path already discards and commits with its entries.
- **An expiry and each refund are recorded when they happen,** so a write that finds an expired hold does not hide them.
- **Patches are recorded by the collection's methods,** from their arguments. At the level of the tree, naming a removed entry can load an overflow page, which is charged and so would change results.
- **A patch has a sequence,** because the operations of a list are not idempotent. A hash of the descriptor would not do: the sweep changes that without a line.

## Files

A block has all executions since the previous one, whatever their positions, so the loop only appends. The reader sorts, stops at the complete position, and drops the repetitions after a restart. Nothing is truncated.
The files are outside the store's directory, because a replica moves or retires while a consumer is stopped. A removed node hands them to another of its site; without that, a shrink made every stopped cursor too old.

A destination's changes wait for the source's *fence*, which each block has as its epoch's slot table. The source's deletion step is in the stream without any table, but it follows the import, so two partitions that exchange slots could wait for each other.

## A bug

The first version read a long string through the executor's state. In a transaction that exchanges rows, that requests the omitted value in another round, but only in the participant that owns the key.
Its partner finished, and the piece stayed suspended for ever. The first seed of the mixed load passed, and 3 of the next 14 hung. It looked like a bug of the exchange, until four runs with and without the setting and the consumer separated them.
Rule F4 and `TestChangeFeedHasLongValueOfATransactionAcrossPartitions` cover it.

## Results

The [manual](../../docs/change-feed.md#cost) has three alternating runs on an idle 32-core machine. Their medians differ by 5%, which is within the range of the runs without the feed.

| Variant, with three sites on a busy machine | CPU s for 1,000 writes, without and with the feed and one consumer | Files |
| --- | --- | --- |
| Zstandard, one pair of clusters side by side | 0.063 and 0.071 | 68 MiB |
| S2, two pairs, all with refusals | 0.065 and 0.071; 0.064 and 0.071 | 85 and 89 MiB |

One of three nodes serves the consumer there, instead of one of seven. In a profile of that node with Zstandard, recording took 2.4%, compression 4.4%, and serving 4.5%, of which 2% was decompression. No profile was taken with S2.

## The pause of writes

`writes pause` raises a phase in each partition's ownership, as a restore does. A replica refuses a client's write once it knows such an epoch, and the command returns when the earlier epochs have finished, with their suspended pieces.
A row in the store would have needed a check in every execution, and a rule for transactions whose participants differ.

## What remains

- `export --to-redis --follow` needs a `changefeed.Sink` for `backup.FollowChanges`. It should store the cursor in its marker key, in the transaction that applies a batch, so that no patch is repeated.
- A long string is recorded whole at each write. `changehistory` has the range that changed, but the interface has no patch for strings.
- A rename or an import of a large collection reads its pages on the executor, and one above 128 MiB ends the consumer. A snapshot at that position could be read in the background instead.
- The deletion of a counter ends bound refunds without a line for their keys. A line could name the counter's incarnation.
- No metric shows the size of the files, a gap, or a pause. `status` does not show a pause either.
- The rows for `backup --follow` are still only in memory, so a restart of all sites ends it.
