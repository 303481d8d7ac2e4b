# An archive for stable proposals

## Problem

At twice the on-sale's rates, the longest step of a partition's loop in each second was 5 to 16 ms in seconds without a
garbage collection, and 14 to 51 ms in seconds with one. An execution trace showed marking for 30 ms on every core, and
only 5 ms of assists, so the loop was mostly waiting for a processor. A replica keeps each proposal until the floor passes
it, for 4 to 8 s. That was about 400,000 structures with eight pointers each, which also kept every message buffer alive.

## Options

Seven machines of 4 cores with delays in the network, one node each, 60,000 writes/s and 160,000 reads/s, one run each unless stated.
The machines lost 8 to 54% of their busy time to other guests, so only memory and the longest steps are clear results.

| Variant | Cold writes | Longest step in a second | Resident |
| --- | --- | --- | --- |
| Proposals as structures | 1.166 / 1.72 | 4 to 51 ms | 0.72 GiB |
| Stable proposals encoded into chunks | 1.153 / 1.64 | 5 to 33 ms, mostly under 15 | 0.41 GiB |
| The same with `GOGC=400`, three runs | 1.16, 2.01, 2.10 | | 0.61 to 0.69 GiB |
| The same with transparent huge pages for the heap, three runs | 1.15, 1.26, 2.10 | | 0.39 to 0.49 GiB |
| The same with neither, three runs alternating with those | 1.16, 1.40, 1.53 | | 0.38 to 0.43 GiB |

The last three rows say nothing about their settings: one machine was starved during some runs, and its generator missed half of them.
That led to [the standby](slow-replica.md). Neither setting is used.

A first archive kept one growing slice of headers for each stream. Its reallocation was 12% of all allocated bytes, so
each chunk now has its own.

## Choice

Chunks. The rare readers, a census and a lagging peer, get decoded copies through the accessors that they already used, and
only the tally of late votes is changed in place. No proposal is ever moved back.

## What was missed at first

The archive kept counting 256 bytes of overhead for a proposal that now has 40. On 35 machines at full load, a replaced node
needed 49 s for its snapshot of 12 million keys. By then its peers had counted 768 MiB and dropped the log that follows the
snapshot, so it fetched another, without end. This limit was known, but no test had been large enough to reach it. The count is now the real
size, and a transfer is no longer throttled once half of the limit is used.

## Snapshots that outlast the log

That was not enough: on the same machines a transfer took 49 to 107 s, and the peers still passed 768 MiB, at 4.1 GiB resident.
No limit can be, since the transfer grows with the data. The stream now also carries the sender's later batches, so it ends at a
recent checkpoint, and peers keep only a trailing window for its receiver.

| Option for the receiver | Verdict, by reasoning |
| --- | --- |
| Apply each batch as it arrives | The rows that arrive later are older, and would override it |
| Spool the batches and replay them after the rows | The replay, and so the snapshot's age, still grows with the transfer |
| Write the batches as sorted tables, and ingest them after the rows | **Chosen.** What remains at the end is one ingestion for each 24 MiB |

Those tables cross the spans, so the receiver's first compaction should rewrite its whole store, paced. I did not measure that.

One run on a busy machine: three sites, 2 million keys, 30,000 writes/s, the transfer throttled to 3 MiB/s and 288 MiB retained at
most. A wiped node installed its first snapshot after 111 s, and voted 5 s later. The digests agreed, no answer was wrong, and the
largest node had 682 MiB. The cluster shed 12% of the run's operations, at the wiped site and at the one that served for it.
