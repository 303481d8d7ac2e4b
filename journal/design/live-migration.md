# Live migration from Redis

An import needed stopped writers: 32 s for a million keys. The target for `import --follow` was a cutover under 5 s with 10 million keys and
30,000 writes/s, and equal contents. All figures are from `scripts/live_migration.py`: three local sites 100 to 200 ms apart, on a machine with a load average of 50 to 90. Each is one run.

| Case | Cores | Following after | Lag | Cutover | Differing keys |
| --- | --- | --- | --- | --- | --- |
| 200,000 keys, one replay of a chain in each round trip (0d440190) | 8 | never: 6,000 writes/s | grows | | |
| 200,000 keys, pipelined chains | 8 | 10 s | 0.1 to 0.2 s | 0.90 s | 0 |
| The same, three nodes a site | 4 | 10 s | 0.2 s | 0.93 s | 0 |
| 10 million keys | 8 | 136 s | 0.1 to 0.3 s | 1.07 s | 0 of 10,001,182 |
| The same, with the list of copied names (a59bbe2f) | 4 | 128 s | 0.1 to 0.2 s | 1.15 s | 0 of 10,027,007 |

Of the 136 s, 5 are Redis's `repl-diskless-sync-delay`, 16 the snapshot, 62 the row writes at their default rate limit, and about 38 the catch-up, at 100,000 writes/s.

## Commands or values

The stream could serve only to name changed keys, whose values the import would read again. That needs no snapshot decoder, and repeats harmlessly. But each `ZADD` would
copy a whole sorted set, and no set of reads is a state between two transactions while writes continue. So the import replays commands on a snapshot.

The module `github.com/hdt3213/rdb` could not be obtained for this build, so `backup/rdb` is our own decoder, for the encodings of Redis 7.0 and later.
Those of the streams of 8.8 were read from `DUMP`. Replace it by a library if one reads RDB 14, `XNACK` and `IDMP`. Redis 6 is refused: its stream has relative deadlines, and its snapshot ziplists.
A test with elements of 16,383 bytes found a wrong assumption: 8.8 writes that length in two bytes, where the format had three. The decoder takes both.

## Each write once

| Option | Verdict |
| --- | --- |
| A token for each transaction | 2.6 billion rows a day at the target |
| An offset in a client key, with `CHECK` | Needs no change to execution, but the contents differ while it follows |
| An offset in an internal token row | Routing, declared keys and the inputs of transactions across partitions would each need a case for it |
| An offset as the watch marker of an absent key | Chosen. It is a key to all of those, and invisible to clients, exports and backups |

There are 64 offsets for each source primary, one for each range of 256 slots. `OpcodeChangeOffset` compares and advances them in the transaction that has the writes, with the run's generation.
The job's record has only a lower bound, from which `PSYNC` continues. A promoted replica may continue from there and still lack what a lane has applied, so the highest offset is compared with its `second_repl_offset`.

The first version ran each chain in replays of 4,096 keys, one at a time. The guess was that few lanes would share a key. With 10% transfers between 500,000 accounts,
a round of 100,000 writes joins all of them, and each large replay took 0.7 s. Replays of 16 KiB that each require an offset of their predecessor can all be in flight: 6,000 became 100,000 writes/s.
A refused batch is halved and never joined, since the reply "already applied" comes from its first offset alone.

## Only the source ends a key

| Option | Verdict |
| --- | --- |
| Store deadlines a century late, and rewrite them at the cutover | The cutover grows with the keys that have one |
| Shift only the near deadlines | Unsafe once the import stops for longer than the margin |
| Freeze the partition's lower time bound | Also stops the tokens' clock, and needs state in the epoch |
| A row in each slot that suspends expiry | Chosen. The cutover deletes 16,384 rows |

Only a key that is past an absolute deadline reads that row, so holds with `EX` cost nothing more. The sweep reads one more row for each slot. The row's writes are slot-wide (rule 20), which orders those undeclared reads.
The test harness of package `command` therefore permits that read, like that of the token bound. A replay never expires a key, and stores a past deadline instead of deleting the key.

## What a second copy deletes

The first version deleted every key that the source lacked and that the cluster had not had at the start. A model tester wrote an unrelated key while it followed, and lost it.
Listing each key that a replay creates would cost a round trip in each round, and a page for each. Refusing clients' new keys would cost every write a read.
So the job lists only the names of its copy, and each offset carries the sum of the name hashes that its replays have created and deleted. If the cluster's keys have another sum, the import refuses to guess.
The same tester found that a run for another database resumed the stream, and that the copy replaced the counter of a client's pending hold. A plain import after a failed one left expiry suspended, and a resumed stream then applied writes twice, so that is refused now. The list has 8 bytes a key.

## What Redis sends

- Redis 8 sends `HINCRBYFLOAT` as `HSETEX KEEPTTL`, which the import turns into `HSET`. It keeps the `LIMIT` of an `XADD` whose threshold it has made exact. Valkey sends `CLUSTER SETSLOT`.
- Some state of a stream's groups is never sent: delivery counts after a read of pending entries, and a consumer that claimed nothing. Redis 7.2 also omits `entries-read`, and it and Valkey 9.1 a consumer that read nothing;
  their own replicas differ in the same way. With those two fields masked, the cluster test passed on both.
- A run with two resizes of the cluster under the tests' writers, and TLS to the source, had equal contents. It takes a minute, and is not in the suite.

## Three wrong answers of the plain import

A source without `HPEXPIRETIME` counted as one without field deadlines. Now its `INFO` decides, or Dragonfly's `FIELDTTL`, which is tested only against an imitation of its replies.
`--stale-keys delete` knew only unfinished imports. Keeping the list of a finished one would cost 16 bytes a key for good, so it refuses instead. Every flag for a file or directory refuses a URL.

## What remains

- Clients' writes are not refused while the import follows. `writes pause` should cover that, and must let replays pass: `program.isReplay` identifies them.
- `onetrip status` does not show the suspension. It should report the job row `follow`, with an alert.
- A restore does not check for a following import, which it can meet only if that has no key.
- A primary that freezes delays the import by up to 89 s, since `INFO` has a timeout of 30 s and retries. A shorter one would drop the buffered stream at each stall of Redis; ask the other primaries for the slots meanwhile.
- An interrupted copy starts again, because a new snapshot has another offset. To resume, keep the spool and the buffered stream in a named directory.
- One shard's overflow copies all shards. The job's `Slots` and the deletion scan could be limited to that shard's.
- A command that Onetrip lacks, or one beyond its limits, ends the import. The import could instead read the affected keys with `DUMP`, and skip their writes up to that offset.
- A command above 4 MiB in an ignored database ends the import, because the request reader does not report the size of what it skips.
- `export --to-redis --follow` is not built. It needs the change feed.
