# The token table and the token bound

## The problem

A token was an ordinary row plus a row of the expiry index, and the sweep deleted 32 in a proposal. At 358d835 that took about 140 bytes
of memory. The default hour is 80 million tokens a node, so the cache filled within minutes. After that each new token was a Pebble
lookup, and compactions rewrote rows that nobody reads.

Two questions are separate: where the records are, and how all replicas agree that one is gone.

## Agreeing that a token is gone

Proposals on different keys execute in different orders, and their stamps are not monotonic in position. These options were
judged by reasoning; only the last was built.

| Option | Why not |
| --- | --- |
| Judge a token by the reader's own stamp, and discard it some margin later | Counterexample: a site with an open interval stamps a repeat with a lower end 2 h back. A replica that has discarded the record runs the write again, and one that has not replays the reply. No margin bounds a stamp. |
| Judge by the position's timestamp | The protocol clock may be ahead, so tokens would expire early. |
| A bound row that every token proposal declares | All token proposals would conflict. A bound for each slot still serializes a show, and needs 16,384 rows. |
| The bound in the epoch's configuration | An epoch change for each step of the bound. |
| A proposal that is a barrier at once | Every write behind it waits for a remote commit, and early votes prove nothing about other keys. |
| **A barrier with a delay** | Chosen. |

The bound holds only from 1 s after its proposal, by which time that has normally executed everywhere. If it has not, later proposals wait, so
the delay is no timeout that safety depends on. docs/safety.md has the proof. Three first versions of the rule had counterexamples:

- "Q waits for earlier bounds" alone. While Q is pending, two later bounds execute and overwrite the one that Q needs. So a global
  proposal also waits for the stable position, and the row holds two bounds.
- Comparing only timestamps. They can step back between epochs, so a bound that held would stop holding after the store had discarded
  by it. Positions are compared instead, and a later epoch waits for a pending global proposal. Waiting for the stable position would have been simpler,
  but would delay writes at every planned switch.
- A bound on deadlines, with a horizon that the coordinator computes. A token that is in flight or is imported later can be due and newer than
  that horizon, and `RESOLVE` would then say `aborted`. So the horizon is part of the bound: a token above it is not dropped.

The cost is that the horizon is the partition's, not the slot's, so `forgotten` is more frequent where the horizon decides: with a retention
below 30 s, in the last 30 s of any retention, and after the retention was raised. A backup gains a horizon row for each slot.
[A review](../reviews/review-of-storage-changes.md) later removed the first two cases.

## Where the records are

| Option | Verdict |
| --- | --- |
| A time bucket first in the Pebble key | Not built. Pebble moves a table without rewriting it only if it overlaps nothing, which mixed retentions and slot moves break. |
| One table file for each flush | Not built. 900 files an hour for each partition. |
| An unsorted log | Not built. Digests need one order at all replicas, and a slot move needs a sorted scan of one slot. |
| **Sorted runs, appended to one file for each range of deadlines** | Chosen. |

A segment's range follows each token's own retention, so one `TOKEN ... EX` of a month pins no file of ordinary tokens. A tombstone goes to the
segment of the record that it deletes, so it lasts exactly as long.

The store can make any batch durable at any time, so its tokens must be durable by then. A sync for each batch would give 36,000 runs an hour. Instead the
store is the table's log: a batch's tokens are a few 4 KB rows, which the next flush deletes before they are written.

The index maps to a run, not a block, so merging the runs in memory changes no entry. Keys start with the slot and a hash, so 8 bytes a block locate
a record, even among tokens such as `order-123`. Tokens keep their names, so a hash collision costs a read and never a wrong reply. A 32-bit fingerprint
would match for 2% of new tokens at 80 million; 52 bits match for one in 56 million.

The rows of 358d835 are not migrated. That would delay the first start by a rewrite of every token, and internal tokens need the old path anyway. A lookup tries both kinds
of row, and a flag skips the old kind in a store that has none.

## Measurements

All ran on 16 cores of an AMD EPYC virtual machine whose 32 cores had a load average of 30 to 160, so times are inflated.

`BenchmarkTokenStorage` runs `ONCE token INCR` through one state machine for two simulated minutes, at 22,000 a second with a retention of 40 s.
Both columns are one build, three runs each. It does not prefetch, which overstates the full cache's cost for rows.

| | Ordinary rows | Token table |
| --- | --- | --- |
| CPU a write, 1 GiB cache | 8.2 to 8.3 µs | 5.2 to 5.3 µs |
| CPU a write, 32 MiB cache | 57.5 to 58.3 µs | 5.5 to 5.9 µs |
| Cache for 880,000 tokens | 69.7 MiB, with the expiry index outside it | 11.6 MiB |
| Sweep proposals | 55,200 | 62 |

`BenchmarkHourOfTokens -tokens.rate 22000` runs the table alone for 90 simulated minutes, and so retains 79 million tokens of 24 bytes with records of 40. Three runs:

| Measure | Result |
| --- | --- |
| Memory for each unexpired token | 13.5 bytes of index at the peak, and 0.33 of heap |
| Disk for each unexpired token, at the end | 82 bytes |
| CPU to write and drop a token | 1.8 to 2.0 µs |
| Lookup of an absent token, not prefetched; of one in the page cache | 0.5 to 0.6 µs; 15 to 18 µs |
| Scan of one slot; of everything | 28 to 37 ms; 48 to 78 s |
| Closing and opening, from the page cache | 25.8 s, 24.7 s and 4.9 s for the three versions below |

One pair of 25 s booking runs on 7 nodes at half a share, before and after abd4fe3, showed no change of CPU: 0.393 and 0.396 s per 1,000 writes, at load
averages of 65 and 93. The largest node went from 356 to 293 MiB. In 25 s no token expires and no cache fills.

## What failed

Loading the index on four goroutines (647cc51) gained nothing in the whole benchmark. Alone, 80 million insertions went from 23.5 s to 15.7 s at twice the CPU.
Touching the pages first did not help one goroutine either (24.7 s). Buffering 2,048 entries for each shard, and inserting them together
without locks, takes 5.2 to 5.4 s on one goroutine (c6193da). The cost had been a TLB miss and two locks for each entry.

A merge kept each run's largest block, so tokens with replies of a megabyte could have taken a scan past the heap limit. A large record now has its own block.

## What remains

- A write touches its index page three times, on 4 KiB pages, which is about a quarter of the table's CPU. Huge pages need fewer and larger shards, whose rebuilds
  would stall the writer.
- While the other rows are resident, a repeated token is not prefetched, so a cold block delays the partition loop by one disk read.
- A snapshot carries every token: about 6 GB, or two minutes at the transfer's rate limit.
- The tokens of a slot that has left take twice their index entries until their deadlines.
