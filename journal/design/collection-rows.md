# Collections in the executor, the sweep and transfers

## Problem

[collections.md](collections.md) gives trees whose pages are rows. A page has no key hash of its own, so nothing ordered access to it, freed it, or copied it with its record.
The invariant to keep is that each page belongs to exactly one descriptor, which is in a record or in a garbage row, and that every descriptor has all its pages.
A violation is worse than a leak: a missing page stops a replica, and a logical error would stop all of them. `commandtest.VerifyCollections` checks the invariant after each command of the tests, and in whole backups.

## Rows

| Row | Storage key | Value |
| --- | --- | --- |
| Record | `'k'`, as for a string | Version 5: version 4 with the type after the incarnation. Its value is the descriptor |
| Page | `'p'`, slot, generation (16), number (6) | The page |
| Garbage | `'g'`, slot, generation, the latest key | A header; the type; the descriptor if the collection is deleted; the page count and deadline of an import's staged pages |

The first design had the key in the garbage row's value. In the storage key, it makes the row belong to one key hash, so an outdated sweep step finds no row instead of reading one that it has not declared.

## Decisions

**Garbage is derived at the commit.** A dozen code paths clear or replace a record, and a hook in each would cost strings time and be forgotten in the next.
The executor instead follows each collection that it has fetched or created, and compares its last descriptor with its key's record at the commit. A string pays three untaken branches.

**There is no retry for a page on disk.** The design had `ErrNotResident` abort and repeat the transaction. But a batch has already dequeued the later proposals of that key, so the replica would have had to undo a batch.
A dry run on the partition loop would double the CPU time of each command, and take one round for each level of the tree. So execution reads a missing page itself, which is always correct, and has no error for `pcall` to catch.
After such a read, a goroutine runs the next 65,536 payloads without effect on the store while they wait for other sites, which loads their pages. Each further miss renews that count.
The limits: the first cold command blocks its partition for its reads, execution does not wait for the goroutine, and it skips payloads above 16 KiB and keys outside a script's `KEYS`.

**Reads need nothing new.** A read runs between two executions, and one execution commits a descriptor with its pages. `STALEGET`, the only read of a past state, returns null for a collection and loads no page.
A read that finds a corrupt page becomes a proposal, which stops the damaged replica.

**The budget is the existing 16 MiB of a transaction.** A page costs 128 bytes plus its length, or a quarter of its length if the transaction has written it. A write costs what it adds to the buffer, so many
commands on one key pay for each page once. No charge depends on residency. A sweep step is exempt, since it must not fail; with members of 1 MiB in a sorted set, one can therefore load over 100 MiB.

**A job writes pages before their record, under a fresh generation.** I first copied the generation from the backup. A restore into the same cluster, just after all keys were deleted, would then have shared pages with a garbage row, and the sweep would have freed them.
The order matters for a second reason: a client's command conflicts only with the write of the record. All writes of a job in one slot declare its fence row, so the record follows the pages at every replica.
A slot migration deletes in the order garbage rows, records, pages, for the same reason.

**An import builds pages in the tool.** The alternative, commands on an internal key and a rename, needed a namespace that clients cannot see, and a resumable order of list pushes.
A staging garbage row, written before the pages, frees them two days later if their record never arrives. The record [needs that row](../bugs/import-adopts-freed-pages.md).

**An export has one line for each collection.** Several lines would need rules for a missing, repeated or rejected part. The price is that the tools hold one collection in memory.
The tool compares members, while execution compares descriptors. `HSET` of a value of equal length used to leave the descriptor equal, so that `--stale-keys delete` could have deleted a modified hash. `Save` now skips a page number.

## Measurements

`onetrip local` with seven sites and `redis-benchmark` shared three cores of a virtual machine whose load average was about 40. Under 0.1% was stolen during the reads. The load is closed loop, and each run
lasts 4 to 15 s, so these are not steady-state figures. Members have 14 bytes and are chosen uniformly.

| Case | Result |
| --- | --- |
| `ZRANK` among a thousand, from four sites | 208,000, 217,000 and 217,000 a second |
| `ZRANK` among a million, alternating with those runs | 162,000, 170,000 and 177,000 a second |
| `ZADD` of new members to a million, from four sites | 12,100, 14,400 and 8,900 a second, below the target of 15,000 |
| The same with `--cache-bytes` of 32 MiB, less than the set's size | 1,750 a second, twice |
| Import of a million members with `--speed 4`; export | 12 s; 4.7 s |
| `SET` in the same slot before and just after `DEL` of a million members | Median 132 ms in both; maximum 148 and 162 ms |

`onetrip verify` found equal digests after the runs with each cache size.
