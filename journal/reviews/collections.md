# Review of collections and blocking pops

A model that wrote none of this code read it, and used it on clusters of real processes. They shared up to four cores of a machine whose load average was 50 to 80. Each figure is from one run.
No earlier release has these commands.

## Finds

### The sweep of pages overloaded its partition (fixed)

Three sites had a cache of 33 MB and two sorted sets of over a million members. One was deleted, and `ZREMRANGEBYRANK` removed a million from the other.
An import then failed for a minute, and a `SET` still got `-OVERLOADED` over two minutes later. With the set in memory, the same removal had cost a `SET` at most 37 ms.

The sweep proposed 16 steps for a collection every 100 ms, whether or not earlier ones had run, and each counted as one small command toward its window. A step rewrites 128 random leaves, so it takes far longer when those are on disk.

Steps now have their own proposer, which spaces them by eight times their measured execution time. In the same run no `SET` failed; the medians were 16 to 25 ms, and the maximum 255 ms.
The price is that this sweep freed only about 1,800 members a second, so garbage accumulates while long ranges are removed faster. Only the coordinator's time is measured.

Two options were not built. One search for each round trip would slow the sweep of resident pages on long links, and still take most of the processor on short ones. A higher fixed cost would not distinguish the two cases, and would delay refunds, which shared the window.

### The page prefetcher could panic (fixed)

It runs payloads on a state that has only `Get`. The step that frees the pages of an abandoned import calls `Delete` directly, so any replica with an active prefetcher would have crashed two days after such an import.
`TestLoadPagesDeletesNoStagedPage` reproduced the panic; it was not reproduced on processes.

### A cursor did not avoid the reply limit (fixed)

`HSCAN key 0` on values of 1 MiB got that limit's error. A step now also ends after 1 MiB.

### Moving a busy collection pauses its slot (open)

With round trips of 120 ms and about 5,000 `ZADD`s a second, the fenced pass of a sorted set of a million took 2.3 s. No command failed and no member was lost.
Each write dirties a page, so this is [the bug of long values](../bugs/moving-long-values-fails-commands.md), whose entry explains why a larger window was rejected. `TestMovingSlotWithChangingPagesFailsNoCommand` is the expected failure.
My first two runs showed no pause, because I had wrongly assumed that the high slots move.

### Smaller ones (open)

- A blocked client that pipelines 3 MB and then closes still pops one member: its FIN waits behind the unread input. A close, a reset and a close after a short pipeline pop nothing.
  A fix must read ahead or disconnect while the client waits. `TestWaiterThatClosesAfterLongPipelinePopsNothing` is the expected failure.
- Removing a range of 11 sorted members of 1 MiB exceeds the work limit, and is refused.
  The removal loads each name of a boundary leaf to delete its index entry. `TestRangeRemovalOfLongMembersIsWithinWorkLimit` is the expected failure.
- A `ZADD` of 4,000 random members to a million exceeds that limit too, as documented. It has no test.

## What held

| Check | Result |
| --- | --- |
| 51,000 random commands, transactions, rollbacks, scripts and expiries on collections with pages, compared with Redis 8.8, with a cache of 8 MiB. Two runs on three sites had kills, a wipe, a power-off and slot moves with kills. One on seven sites had local reads, stops, kills, a partition and a pause | No difference; equal digests |
| `BLPOP` and `BZPOPMIN` at seven sites, 4,670 members, the same faults | None twice. 4 were lost, within the 12 pops whose outcome was unknown |
| 665 increments of a hash field under `WATCH`, and one with an unknown outcome | The field was 666 |
| 900 blocked clients; wake-ups by `RENAME`, scripts and transactions; a wait across a partition | Each member once |
| `DEL` and expiry of a million resident members | A `SET` in that slot took at most 33 ms |
| Backup, restore, export and import of 2.7 million members; import from Redis | Equal exports |
| Imports with repeated keys and members, refunds and expired keys; a restore while the same keys are swept | As documented |
| The prefetcher on 270,000 commands with rows of mixed versions | No panic |

A first run of the blocking pops shared its cores with a second cluster, and got `-OVERLOADED` and `-UNKNOWN` while two sites stopped. Alone, it got neither there.

The checked fault histories had no collections. `TestCollectionHistoriesMatchRedisUnderFaults` adds them. It fails if a slot move does not track changed pages, and if `LPOP` does not save.

## Changed tests

| Test | Verdict |
| --- | --- |
| `TestTableMatchesRedis` | It had stopped checking the first key of `MSETEX`. Restored, for all commands with `numkeys` |
| The imports from Redis reject a stream instead of a hash | As strict |
| `TestUnknownFormatVersionIsRefused`, the error text in `TestRanges` | As strict |
| `guardedState` exempts pages | Necessary, since a renamed collection keeps its pages' owner hash. Other rows are checked as before |
| `TestRowsOfLargeCollectionsMatchGoldenDigests` | The digests changed with the skipped page number, before any release |
