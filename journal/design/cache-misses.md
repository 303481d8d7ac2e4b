# Overlapping cache misses

## Problem

The [profile](roofline.md) was flat, and I had concluded that little was left. By source line it was not flat: a fifth of all samples were on the first load from a hash table, a row or a key's queue. One execution took 3.6 µs.

A test in C over 512 MiB of huge pages gave 250 to 400 ns for a load that depends on the previous one, and 10 to 18 ns for independent ones. These are virtual machines, so a miss also walks two page tables. The cost of a
write is therefore the length of its chains of misses, and a step has about 20 commands whose chains could overlap.

## Why the first attempt failed

`Announce` ([admission.md](admission.md)) gained nothing, and I had taken that as the answer for all prefetching. It probably failed because it decoded each payload while that was itself cold, one after the other, and covered only the
row table. The three Go maps cannot be prefetched at all.

## Changes

Each comparison ran both builds in one cluster of seven nodes at one partition's full load, at alternate sites and then swapped, so that both saw the same host.

| Change | Node's CPU |
| --- | --- |
| A prefetch instruction; one pass over the batch for each level of pointers; `hashindex` for pending keys, sessions and the overlay | 0.80 times |
| No nil check of an index page, which loaded a second line; the slot's CRC four bytes at a time; no key closes without early votes; prefetched free lists; polls moderated by time asleep | 0.97 times that |

The parts of each row were not measured apart. With 35 nodes on one machine, three alternating runs went from 0.128, 0.120 and 0.130 to 0.108, 0.112 and 0.116 CPU seconds per 1,000 writes. Those runs lost up to 18% of their time to other guests,
so they say nothing about latency. Three more pairs, of 64e049c and a4c4445, lost 10 to 36% and were both overloaded: they answered 38,000, 48,000 and 102,000
against 65,000, 79,000 and 100,000 writes/s.

On a quieter host, 64e049c took 0.129, 0.128 and 0.132, at 1.212, 1.123 and 1.125 floors, and d88dcea took 0.124, 0.128 and 0.126, at 1.160, 1.104 and 1.099. The p99 stayed above 1.4. So on that machine the gain in CPU is only about 3%.
It stays 80% busy, with more context switches, so the saved time probably goes into more and smaller steps.

The row table could have been indexed by the `KeyHash` that each proposal already has, which would save decoding the payload twice. Clients can make those hashes collide, and the table cannot split a page of equal hashes, so it keeps its own seeded hash.

The benchmark now writes to a socket from the generating goroutine, which removes one wake-up from each batch. Its share of the machine did not change clearly.

## What did not help on one machine

The machine stayed about 20% idle with 40 to 100 runnable threads, and threads waited 1.2 ms for a processor on average. So the kernel's placement limits it before the cores do. One run each, on a host whose speed varied by more than these effects:
time slices of 0.3 and 1 ms, real-time scheduling, pinning each node to two or four cores, and a flush interval of 4 ms. None was clearly better.

## Left

A reply passes through about eight cold objects in `partition`, `router` and `server`, which is 4% of the profile. Staging those needs a batch interface between three packages.
