# Collections as counted B+trees of rows

## Problem

A waiting room needs the rank of one member among a million, and "best available" needs pops from a sorted set. The executor constrains how they can be stored:

- It gets, sets and deletes rows by key. A scan sees only the last checkpoint, which differs between replicas.
- Replicas compare digests of their rows, and a log must replay to the same rows, so every byte must be deterministic.
- A failed transaction has no effect, and the bytes that the store returns are shared.
- No command may occupy the partition for long, and a command does not name the pages that it will read from disk.

The target was that changing one member, or reading its rank, costs at most three times as much among a million as among a thousand.
**It is met in rows and bytes, and in time when the store holds equally much data. It is missed in time against a single collection of a thousand,
which fits in the processor's cache: the ratio is then up to 5.3.**

The sections from "Rows to add" on are the first design of the integration. [collection-rows.md](collection-rows.md) has what was built, and why it differs.

## Options

The rejected options in this table were reasoned about, not built.

| Option | Verdict |
| --- | --- |
| One row for the whole collection | A change rewrites about 25 MB at a million members. Kept for small collections, as a tree whose root is a leaf |
| One row for each member, in key order | Needs scans, and a rank takes linear time |
| A tree on the Go heap | An earlier prototype cost 126 ms for each garbage collection at a million members. Snapshots, digests and backups would each need a second path |
| A skip list of rows | About 30 dependent row reads for a search, against 3 |
| Linear hashing for members | One page instead of three for a lookup. But it is a second structure, chosen members can overflow a bucket, and it has no ranks for uniform sampling. It is the next thing to try if hashes and sets need to be faster |
| A counted B+tree of rows (chosen) | One structure for all types. Every insertion rewrites its path, because the counts change |

| Type | Trees | Key | Value |
| --- | --- | --- | --- |
| List | `KindSequence` | None; the rank is the index | The element |
| Hash, set | `KindKey32`, the *member index* | The high 32 bits of XXH64 of the member, then the member | The value, or none |
| Sorted set | The member index | The same | The encoded score |
| | `KindKey64`, the *score tree* | The encoded score, then the member | None |

A stream should fit `KindKey64`, with an ID's milliseconds as the sort key and its sequence number as the name.

## Decisions

**The roots are in the key's value,** the *descriptor*. A set of up to 44 members of 16 bytes, or a sorted set of 32, is one row. There is no second encoding and no conversion.
The price is that a small sorted set stores each member twice.

**Writes are buffered until `Save`.** A page is copied when it is first modified, and written once however many members a command changes. A page that is not in memory
therefore aborts a command that has written nothing. A range that meets one also requests the rest of that branch's children: reading 20,000 evicted members takes 17 retries.

**A cursor is a hash,** and a step includes all members with its last hash. No split, merge or change of replica can skip or repeat a member. A client that constructs
many members with one hash makes one step long, but cannot unbalance the tree.

**A range removal detaches subtrees** onto a stack, which is a fourth tree, and `SweepGarbage` frees them in steps. The difficulty is the sorted set, whose removed members are
scattered over the member index. Refusing long ranges would break `ZREMRANGEBYSCORE`, and removing them over several proposals would not be atomic. So the score tree alone defines
the content: while there is garbage, `ZSCORE` and `ZSCAN` confirm each index entry there. A removal also sweeps up to 64 slots itself, so short ranges do not depend on the background sweep.

**Long members and values are overflow pages,** one row each, up to 1 MiB. A comparison loads one only if the first 116 bytes and the sort key are equal. Members of 1 MiB
that share a score and such a prefix are the worst case: a search loads one for each comparison.

**A page has no checksum.** The files, the log and backups have theirs, as for a string. CRC-32C of a typical page took 50 to 69 ns, which would add about 15% to a rank read. Each load checks
the kind, level, length and entry count against the parent. That catches a missing or truncated page, a cycle, and an outdated page with another count. A changed byte inside a member is not noticed.

**Negative zero is stored as zero.** Redis 8.8 returns `0` for it from a small sorted set, and `-0` from a large one.

## Measurements

```sh
go test ./internal/command/collection -run '^$' -bench Command
```

Each operation reads the descriptor, opens it, runs and saves, on a real `rowtable.Table`. Parsing, replication, the overlay and checkpoints are not included. Members have 16 bytes, hash values 32,
and the choice of member is uniform, which is the worst case for caches. Times are µs of CPU: the median and range of three simultaneous runs, on three cores of a shared AMD EPYC
virtual machine. Its load average was 10 to 65, and 0.5% was stolen during the first table. Differences below about 30% are noise. No case allocates in the steady state.

| Operation | 10 members | A: 1,000 | B: 1,000 keys of 1,000 | C: a million | C / A | C / B | Rows read, A; C | Bytes written, A; C |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `ZRANK` | 0.34 | 0.65 (0.52–0.71) | 1.60 (1.52–1.92) | 2.85 (2.36–3.33) | 4.4 | 1.8 | 3; 7 |  |
| `ZADD`, new score | 0.86 | 3.24 (2.60–3.31) | 9.56 (8.67–11.32) | 17.22 (14.92–21.35) | 5.3 | 1.8 | 4; 10 | 3,733; 6,414 |
| `ZADD` or `ZREM` | 1.13 | 2.97 (2.77–3.19) | 6.39 (5.89–7.25) | 12.07 (10.91–12.99) | 4.1 | 1.9 | 3; 7 | 3,101; 5,476 |
| `ZADD` at the end or `ZPOPMIN` | 0.97 | 2.19 (2.15–3.17) | 6.28 (5.59–6.81) | 8.41 (8.33–10.63) | 3.8 | 1.3 | 3; 7 | 2,726; 4,786 |
| `HGET` | 0.26 | 0.57 (0.49–0.66) | 1.69 (1.27–2.32) | 1.41 (1.29–1.46) | 2.5 | 0.8 | 3; 4 |  |
| `HSET`, existing field | 0.47 | 1.05 (0.86–1.17) | 2.95 (2.24–3.18) | 3.65 (3.62–3.89) | 3.5 | 1.2 | 3; 4 | 833; 1,628 |
| `SADD` or `SREM` | 0.59 | 1.35 (1.24–1.55) | 3.54 (3.01–3.72) | 5.29 (4.96–5.94) | 3.9 | 1.5 | 2; 4 | 1,324; 2,641 |
| `LINDEX` | 0.14 | 0.28 (0.24–0.32) | 0.82 (0.68–0.93) | 1.28 (1.18–1.42) | 4.6 | 1.6 | 2; 4 |  |
| `RPUSH` or `LPOP` | 0.61 | 1.46 (1.15–1.63) | 1.98 (1.70–2.48) | 2.76 (2.58–3.41) | 1.9 | 1.4 | 2; 4 | 900; 2,156 |

A member of a large collection takes 64 bytes of the row table in a sorted set, 61 in a hash, 25 in a set and 20 in a list.

Removing the middle half of a million sorted members took 0.73 to 0.88 ms. Its sweep took 4,605 steps of 100 slots, at 0.43 to 0.56 ms each, and wrote 711 MB of rows,
because each member rewrites a leaf of the index. After `DEL` there is no index to maintain, and such a step accesses at most 17 pages instead of 420.

### Page size

| Leaf; branch bytes | `ZRANK`, A | `ZRANK`, C | `ZADD` or `ZREM`, A | The same, C | Bytes written, C | Bytes a member |
| --- | --- | --- | --- | --- | --- | --- |
| 512; 512 | 0.90 | 3.82 (3.52–3.90) | 2.90 | 8.54 (7.38–9.56) | 3,637 | 70 |
| 512; 1024 | 0.86 | 3.25 (3.20–3.44) | 3.04 | 13.78 (13.06–15.24) | 5,339 | 70 |
| 1024; 1024 | 0.69 | 2.83 (2.62–3.04) | 2.09 | 10.48 (10.28–10.78) | 5,476 | 64 |
| 1024; 2048 | 0.66 | 2.45 (2.42–2.50) | 2.44 | 10.35 (9.02–10.87) | 7,266 | 64 |
| 1024; 4000 | 0.55 | 2.40 (2.24–2.68) | 2.16 | 12.47 (11.02–14.99) | 12,252 | 64 |
| 2048; 2048 | 0.51 | 2.14 (2.14–2.48) | 1.93 | 10.61 (9.25–11.52) | 8,516 | 61 |
| 4000; 4000 | 0.70 | 2.65 (2.59–2.71) | 2.98 | 13.22 (12.46–13.48) | 14,132 | 59 |

I chose 1,024 bytes for both. Time is level from there to 2,048, which writes 56% more. A descriptor with three roots also stays below the 4 KiB from which the store treats a value as long.
I had expected large branches to pay, by saving a level. With branches of 4,000 bytes a million members still needed four levels, and the bytes written more than doubled.
Pages of 512 bytes give writes a ratio of 2.9, but partly by making the small case slower, and rank reads, of which a waiting room has seven for each join, lose a third.

### Distance from the hardware's limit

A dependent load over 64 MiB took 160 ns. A rank read needs two cold leaves, so its limit is about A plus 0.32 µs: 1.0 µs, against the 2.85 measured.
In its profile `rowtable.Table.Get` has 87%, in three dependent misses for each row: the index, the row's header and the copy. The tree's own code has about 0.45 µs.
These variants ran in one series:

| Variant | `ZRANK`, A | `ZRANK`, C | `ZADD` or `ZREM`, A | The same, C |
| --- | --- | --- | --- | --- |
| The row table, with a plain binary search (kept) | 0.64 | 2.94 | 2.61 | 10.8 |
| A binary search with a mask instead of a branch | 0.70 | 2.98 | 2.71 | 9.4 |
| Pages in an array by number, read without a copy and overwritten in place | 0.49 | 2.15 | 1.44 | 4.9 |
| That, and a prefetch of the whole page | 0.69 | 1.76 | 2.26 | 4.2 |

So what remains is the store's to gain: about half of a write and 40% of a read. I had wrongly expected mispredicted branches to matter.
A whole command adds a cost that does not depend on the size. From about 4 µs of it, every ratio would be below 3; [the commands](collection-commands.md) add less than that.

## What the tests found

After a range removal I first merged once along each boundary path. Ten members that remained of 100,000 still had two pages: an only child has no sibling until its parent has merged.
`rebalanceBoundary` now repeats for each level. A mutation also showed that the test of outdated pages passed through another check than the one it was written for.

## Format of descriptors and pages

`format_test.go` pins these bytes. The rules for splits and merges, and the random generator, are part of the format too: a change needs a new payload version, or an old log replays to other rows.
Integers in pages are little-endian.

| Part | Bytes |
| --- | --- |
| Descriptor | `0x10` plus bit *k* for each kind *k* with entries; the page count (varint); unless that is 0, the owner hash (8), the nonce (8) and the last page number (varint); for each such kind, the length (varint) and bytes of its root |
| Tree page | `0x10` plus the kind (0 sequence, 1 member index, 2 score tree, 3 garbage); the level (1; 0 is a leaf); the slot count (2); the slots; their bodies |
| Leaf slot | The sort key (0, 4 or 8); the end offset of its body (2) |
| Branch slot | A leaf slot with a separator, which is empty in slot 0; the child's number (6); the entries under this and all earlier children (4) |
| Body | Nothing, if name and value are empty. Otherwise a tag with the name's length, or `0x7f` for a long name, plus `0x80` for a long value; the name; the value |
| Long name, above 126 bytes | Its first 116 bytes and a reference |
| Long value, if the body would exceed 330 bytes | A reference |
| Reference | A page number (6) and a length (4) |
| Overflow page | `0x14` and the content |
| Value of a garbage entry | The kind (1), level (1), page number (6) and entry count (4) of a detached subtree |
| Encoded score | The IEEE 754 bits, all inverted if the score is negative, and otherwise with the sign bit set |

The owner hash and the nonce are the *generation*. A collection takes one when it gets its first page, and drops it with its last. Page numbers are never reused within one.

## Rows to add

Integers in storage keys are big-endian, as in the other kinds.

| Row | Storage key | Value |
| --- | --- | --- |
| Owner | Today's `'k'` key | Record version 5: version 4 with a type byte after the incarnation (1 list, 2 hash, 3 set, 4 sorted set, 5 stream). Its value is the descriptor. Strings keep versions 1 to 4, whose four flags are all taken |
| Page | `'p'`, slot (2), owner hash (8), nonce (8), page number (6) | The page |
| Garbage | `'g'`, slot (2), owner hash (8), nonce (8) | `0x10`, plus 1 if the collection is deleted; the type; the length and name of its latest key; if it is deleted, the length and bytes of its descriptor |

The owner hash is the `order.KeyHash` of the key at that time. The nonce is a 64-bit hash of the position and a counter, as in `assignIncarnation`. A counter in the record would not do: it disappears
with the record, while the old pages remain. Nor would the position itself, since rows move between partitions.

Pages are reached only through one descriptor, so the queue of its key orders all access to them. `RENAME` within a slot moves the descriptor, updates the name in a garbage row, and touches no page.

## What each subsystem needs

| Subsystem | Need |
| --- | --- |
| Executor | `registry.Key` gains the type and a `btree.Store`. Every string command must check the type. The store buffers pages until the transaction commits, shows them to its later commands, and lends bytes that stay unchanged until `Save`. A command saves only if it changed something; `HSET` may leave the descriptor equal and must still fail a `WATCH`. A command that names one key twice opens it once. A dry run must not count on pages |
| Limits | `LREM`, `LINSERT`, `LPOS`, `SPOP` with a count and the set algebra are linear, and need a deterministic budget. Their visitors can stop. `ErrCorrupt` must stop the replica and never become a reply, since other replicas have intact pages |
| Retry | `ErrNotResident` discards the transaction, prefetches the requested pages and repeats it at the same position. It must pass `pcall`, and count toward no limit, because residency differs between replicas. Loaded pages must stay until the retry ends. A blocking read is always a correct fallback |
| Store | Point access to `'p'` rows, deletion without a read, and iteration by slot. It should overwrite a row in place although its length changes by a few bytes, and keep one version for each checkpoint. Today's journal keeps every version: 15,000 joins a second would append 72 MB/s to it. Even so each join dirties one random leaf of the index, about 11 MB/s. `SplitRow` and `LengthTable` know only `'k'` rows, so flow control does not see overflow pages |
| Digests, snapshots | Include both kinds as they are. Bytes depend on the order of operations, which replicas share; the sweep is a proposal for that reason. Equal members do not imply equal bytes, so `HashContent` and `RowModeDeleteEqual` cannot compare descriptors |
| `DEL`, overwrite, expiry | If the descriptor has pages, move it to a garbage row. That reads no page. The same holds when a command leaves no member. Only the owner has a deadline, and pages hold no time for `ShiftTimes` |
| Sweep | A live collection has a garbage row while `HasGarbage`. The coordinator scans `'g'`, and proposes steps that declare the row's key. A step has no effect unless the row still names that key. It calls `RemoveAll` on a deleted collection, then `SweepGarbage`, and deletes the row at the end |
| Slot migration | Add both kinds to `ScanRows`, `SelectRecords`, `ValidateStorageKey`, `Row.Validate` (by `btree.ValidatePage`), the tracking of changed keys and the deletion of a slot. A row write declares the owner hash in the storage key. The copy after the fence then has only the changed pages. Neither kind counts as a key |
| Backup, restore | Copy both kinds from one snapshot. A restore writes an owner before its pages, so neither clients nor the sweep may reach the slot until it is complete. An owner that is omitted as expired needs a garbage row. `VerifyPages` can check a whole collection. Salvage must take a collection from one position, or drop it whole |
| Export, import | Members, not pages, over several lines. Export needs point reads of its snapshot. Import builds a large collection under an internal key with a deadline, and renames it, so that it appears at once and an abandoned one expires |
| Inputs across partitions | A collection without pages is its record, and needs nothing. For a large one, other participants cannot run the commands without its pages. If their arguments do not depend on other partitions, as in `MULTI`, the owner runs them without saving and publishes the pages that they read, up to a limit. That set is deterministic, unlike the requests that follow `ErrNotResident`. Refuse the rest, and a `RENAME` of a collection with pages to another slot |
