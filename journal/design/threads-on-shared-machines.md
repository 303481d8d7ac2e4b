# Threads and wake-ups on shared machines

## The first question

A write costs 38 µs on the shared machines, against about 27 on an idle one, and a node there [saturates at two of its four cores](run-queue-waits.md).
Which functions cost more there, and do fewer workers, rarer polls or longer batches gain there what they did not gain on one machine?
Seven machines of 4 cores with one partition, and a small generator at each site, give a node the work that it has at full size.
The machines differ too much to compare with each other, so every node changed its variant every 8 s.

bce75fd3, ring7, `booking.json` without carts, 12 million keys, tokens for 120 s; two cases of 120 s; 6 core-hours. The machines lost 8 to 11% of their time on average.

| Variant | One share: cores; waiting for a processor | 1.8 shares |
| --- | --- | --- |
| Unchanged | 1.40; 1.27 | 1.59; 1.19 |
| Another worker for each 3 ms of work, not 1 | 1.40; 1.04 | 1.60; 1.06 |
| At most two workers | 1.40; 0.91 | 1.64; 1.19 |
| Another worker for each 0.25 ms | 1.40; 0.94 | 1.64; 1.22 |
| A busy scheduler polls every 2 ms, not 0.5 | 1.33; 0.84 | 1.68; 1.19 |
| The longest batching interval, always | 1.23; 0.74 | 1.57; 1.21 |
| That with the second and the fifth | 1.17; 0.69 | 1.56; 1.07 |

The last two executed a tenth less in their periods, and the stolen time differed twofold between periods. **No variant gains more than that noise,** so none is adopted.

The profile of the six nodes that served, at one share, in percent: the loop 20.5, the executor 18, reading and dispatching commands 16.6, the store's writer 11.3, its flush 6.1, the runtime's parking 4.5, replies 5.7,
polls 2.1, the log 2, merges 1.9. One function is new against an idle machine: the kernel's first touch of a page has 5%, most of it for the page cache, and 15% of a node that receives a snapshot.

**The run showed something more important.** It refused 6% at one share, at 2.19 / 7.65 floors, and its goodput at 1.8 shares was only 31,000 writes/s. The majority's backlog was 1 to 3 ms meanwhile, and the executor and the loop each used a quarter of a core.
A backlog of one second's duration started a redirection of up to 25 s. For 13 s, a healthy site sent its clients to one that lost 40% of its time, whose window its own backlog had cut to 400 units, and both were refused.
Cases of 25 s had hidden that. See [flow control](flow-control.md) and [redirection](slow-replicas-keep-voting.md) for the changes.

## The second question

The replicas' backlog rose by 150 to 560 ms in some seconds with a flush of the store. Does a lower priority of the flushing thread, or a paced flush, remove that?
Three machines with a generator each suffice. Each flush took the next variant, and redirection was off. 25,500 writes/s for 270 s; 2 core-hours.

| Flush | Its median duration, ms | The highest backlog during each of ten flushes, ms: median; maximum |
| --- | --- | --- |
| Unchanged | 317, 384, 555 | 2; 123, 2; 21, 160; 1,943 |
| On a thread with a nice value of 7 | 355, 488, 683 | 2; 28, 3; 24, 102; 600 |
| On a thread with `SCHED_IDLE` | 406, 499, 1,169 | 1; 8, 1; 2, 54; 716 |
| Paced to a quarter of a core | 1,333, 1,340, 2,669 | 1; 34, 2; 72, 247; 952 |

The third machine lost 10% of its time, used 1.75 cores, and had a backlog above 237 ms for a tenth of the time *between* flushes too. I concluded that a flush only adds to a node that is at its limit, and dropped the idea.
`SCHED_IDLE` may remove the rare peaks of the other two. I did not adopt it on ten samples: beside other busy processes such a thread starves while it holds the store's locks or delays a collection.

## The flush again, at full size

That conclusion was wrong too. On 35 machines with carts, the bursts that started each overload were in the seconds with a flush, also on machines without stolen time.
A flush writes about 60 MB to new pages of the page cache. `dd` wrote a new file at 240 to 1,100 MB/s there, and overwrote one at 7,200, so freed pages seem to return to the host.

In two runs at full size, each flush took a random variant. The cells have the backlog in ms during the 3 s from its start, at the replicas that never fell 3 s behind:

| Flush | Count | Duration, median | Highest backlog: median; 90% | Mean backlog: median; 90% |
| --- | --- | --- | --- | --- |
| Unchanged | 123 | 490 | 238; 576 | 41; 214 |
| **Paced to a quarter of a core** | 128 | 1,560 | 117; 458 | 14; 174 |
| `SCHED_IDLE` | 151 | 684 | 109; 387 | 14; 164 |
| Unchanged, in the second and more overloaded run | 99 | 433 | 350; 919 | 95; 367 |
| Paced | 114 | 1,557 | 297; 750 | 49; 253 |
| `SCHED_IDLE` | 108 | 656 | 275; 976 | 43; 316 |

Both variants halve the typical backlog. I chose pacing, which is portable and cannot starve. It ends after half of the flush's period or 2 s, and at once if unflushed batches reach half of their bound.
It saves no CPU. Reusing the files' pages would save about 3%, and 15% in a snapshot transfer: a file that was created right after a deletion was written three times as fast.

## What follows

On these machines a node falls behind at about 1.75 cores, however its threads share them. At 38 to 48 µs that is 1.2 to 1.5 shares. Twice the rates therefore need a write of about 25 µs there, or 8 cores.
Spinning workers might keep the kernel from packing the threads. That would spend CPU only to work against one provider's scheduling policy, so I did not try it.
