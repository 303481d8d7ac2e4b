# The allocations of replication

## Problem

Replication, transport and the front end allocated about 1,900 bytes a booking write at each replica, and took about 40% of the CPU time.
The largest allocations were the archive's copy (380 bytes), the frame (310), proposals and their keys (230), and messages (180).
The estimate for handling whole frames was a saving of 4 to 5 µs. The changes below save about 2.

## Method

Seven nodes and the generator shared four cores of a busy virtual machine, at 9,800 writes/s and 26,000 reads/s, a third of a share.
Holds were sent as `MULTI` and lasted 6 s. Two builds ran in one cluster at alternate sites, and then swapped; a *pair* is the geometric mean of
those two runs. Each measured 16 s of 25, so **these are short runs**, without compaction or token expiry. A pair has about 3% of noise, and
says nothing about either build's latency. At most 1.0% of the time was stolen, and no run of a pair had an error or a wrong reply.

## Result

dbb1e5eb against itself with these changes reverted, three pairs:

| A write at one replica | Before | After |
| --- | --- | --- |
| µs of CPU | 34.7, 36.6, 37.1 | 32.5, 34.2, 35.1 |
| Bytes allocated | 4,010, 4,040, 4,150 | 3,130, 3,150, 3,220 |

About 850 of the remaining bytes are outside execution and storage, and 300 of those are the frame.

## Each change

One pair each, so the bytes are reliable and no single ratio is.

| Change | CPU ratio | Bytes saved |
| --- | --- | --- |
| 1. The archive keeps a frame in place; keys alias the frame | 0.973 | 270 |
| 2. The replica decodes, into a free list of proposals and one reused message | 0.999 | 380 |
| 1 and 2 with inline keys, and reused write requests, queues and runs | 0.991 | 870 |
| 3. The five small changes below | 0.970 | 45 |
| 4. Blocks of proposals instead of the free list | 0.983 | 0 |
| 5. Rule T13 examines only the sites that have voted | Not measured by itself | 0 |

**Frames.** A chunk of the archive is the received message, if new proposals of one stream fill three quarters of it. The rest of the message counts toward the
retention limit, which answers the objection in [key-owners.md](key-owners.md). Other proposals, including a site's own, are still copied.

**Decoding** moved onto the loop, so that the pool needs no lock. It is about 2% of a node's CPU. I did not measure what that does to a saturated loop.

**Blocks.** A block has 31 consecutive proposals of one stream, and is reused once all are archived. A block with a duplicate, or with a proposal
that a list still names, is left to the garbage collector. So no path but the archive has to release anything.

| Small change | Evidence by itself |
| --- | --- |
| A command's instruction comes from a pool | Compiling `GET`: 237 to 245 ns and 136 bytes before, 206 to 207 ns and 24 bytes after. The same commit spares a token write one decoding |
| A varint is decoded from one word | Random lengths of 2 to 6 bytes: 10.8 to 13.0 ns before, 4.9 to 5.1 after. Nothing above the noise in `BenchmarkBookingShare` |
| The router's tick skips a flow whose earliest deadline is far | From between 0.1 and 0.6% of the profile to under 0.1% |
| One assembly call prefetches a range | Nothing above the noise |
| A cache of the witnesses of rule T13 | Little; see below |

`BenchmarkBookingShare`, which has replication alone, in three alternating runs:

| Build | µs a write | Bytes |
| --- | --- | --- |
| Before | 3.2, 4.0, 4.2 | 1,380 |
| Free list (4e677a44) | 4.0, 3.9, 3.7 | 611 |
| Blocks, with the small changes (d0ea7c67) | 2.8, 3.5, 2.7 | 611 |

## What failed

| Attempt | Result |
| --- | --- |
| A free list of single proposals (e9a92e50, replaced in d0ea7c67) | I expected the saved allocation to be pure gain. In 35 s of profile, allocation fell from 2.1 to 1.3 s, but the list scattered the proposals that a decoder had allocated together. `advanceFrontier`, `buildBatch` and `encodeRecord` each doubled, despite a prefetch |
| Caching the witnessed sequence of rule T13 (72f978ee, replaced in 3ebad9aa) | `decideProposals` went from 0.69 to 0.63 s. The cost is probably the first waiting proposal of each stream, which every step evaluates again |
| Keys that alias the frame (c49281d4, replaced in 4e677a44) | It needs `unsafe`, which the core may not import. Five inline keys save the same allocation |
| Profile-guided optimization, tried again | 1.001, with 290 more bytes, and a cold build of 4 CPU minutes |

## Distance to the roofline

A profile after change 4, scaled to its 34.3 µs:

| Part | µs | Of which system calls |
| --- | --- | --- |
| Decoding, ordering and deciding, with the planner | 5.4 | |
| Parsing, compiling, routing, admission and reads | 4.7 | |
| Client sockets, peer sockets and the log | 6.3 | 4.2 |
| Scheduler | 2.7 | 1.7 |
| Execution | 6.1 | |
| Storage, digests, the sweep and garbage collection | 9.1 | 1.0 |

The first four rows are 19 µs, where [the roofline](booking-roofline.md) allows about 6 at a whole share. Part of that gap is the fixed cost of flushes and polls,
which a third of the writes share here, and eight processes that evict each other's cache lines. Outside the kernel the profile of those rows is flat.

A proposal is still a structure of four cache lines, which about eight passes visit. Ordering whole frames, with one queue for each slot, was not built;
the first row bounds its gain. Execution is unchanged apart from the varints and prefetches. Its decoding takes 1.6 µs, and the SHA-256 of a token's fingerprint 0.25.
