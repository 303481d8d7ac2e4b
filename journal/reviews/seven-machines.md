# One share on seven machines

## The question, written before the run

Seven nodes on one machine of 32 cores carry one steady share at 1.12 / 1.45 floors, with 1.6 cores a node. Seven machines of 4 cores did not:
they answered 28,400 of 30,000 writes/s at 237 ms in the first five minutes, and then declined. One machine cannot show why. There, a node borrows
idle cores for a flush, a compaction or a garbage collection, all nodes share one page cache and one speed, and no packet crosses a network.

1. With 12 million keys and expiring tokens, do seven such machines now carry one share? If not, which thread or device is the limit?
2. At that load, does a real power loss at one, two and all seven sites lose an acknowledged write, and how long do writes elsewhere take?

The smallest cluster for that has seven machines of 4 cores, and one for the generator, with no delay to any site, so that one checker sees every call.

## The run at 018be8af

Shared virtual machines, ring7's delays in the network, `scripts/hosts.py` with a cache of 3 GiB and tokens kept for 120 s. One run of each case.

**They do not carry it.** From second 240 to 330 they answered 26,400 writes/s at 2.48 / 7.24 floors, and refused the rest. Every check passed.

| Over the 330 s | tokyo | mumbai | singapore | canada | milan | ireland | oregon |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Stolen by other guests, % | 1 | 11 | 7 | 13 | 22 | 68 | 29 |
| Idle, % | 54 | 33 | 40 | 33 | 29 | 6 | 27 |
| Cores that the node used | 1.2 | 1.6 | 1.5 | 1.6 | 1.3 | 0.9 | 1.4 |

No thread or device was saturated on the five voters. Three other things limited the cluster:

- **Stalls of any voter reach most writes.** About 65% of the writes conflict, on a show's counters, and so wait for every live site's close.
  The planner measured stalls of up to 122 ms. It never left out oregon, since only five sites voted.
- **A replica that fell behind never returned.** Milan and ireland dropped out in the first seconds of the preload. Milan's snapshot took 192 s, and it was
  still no voter four minutes later. Ireland's failed when its source had no more disk for unsent changes; these disks had 8 GiB.
- **Commands were refused at every site while processors idled.**

The second case had a million keys, one share, and a real loss of unsynced writes: at one site for 15 s, at two for 15 s, and at all seven for 5 s.
**No acknowledged write was lost, and no answer was wrong,** in 5 million writes. Six digests were equal; ireland was too far behind to compare.
Writes resumed about 8 s after the last restart. Writes elsewhere took up to 2.4 s around the first loss, but up to 1.5 s without a fault, so these machines say nothing about the 400 ms.
A power loss here does not reboot the kernel, so the rule for rebooted nodes did not apply.

My guess had been CPU. Less of it will help, but the cluster must also tolerate several slow machines at once.

## The second question, written before its run

[Sorted layers](../design/sorted-layers.md) have replaced Pebble, and a snapshot now carries only a difference. On 32 cores that carries a steady share at 1.10 / 1.36 floors with one core a node.
One machine predicted nothing about the first run, and the new store has met only simulated power losses. So both questions are asked again, of a cluster of the same size:
do they carry the share, and with 12 million keys, where merges are large, does a real power loss lose anything?

## The run at 90e4b7f6

These were other machines, with less stolen time, so the two runs do not show what the code gained.

**They still do not carry it.** From second 240 to 330 they answered 28,000 writes/s at 1.77 / 8.28 floors. Over the whole run 11% of the commands were refused. Every check passed, and all seven sites voted at the end.

| Over the 330 s | tokyo | mumbai | singapore | canada | milan | ireland | oregon |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Stolen by other guests, % | 4 | 10 | 1 | 8 | 6 | 4 | 5 |
| Idle, % | 38 | 38 | 32 | 39 | 36 | 51 | 50 |
| Cores that the node used | 1.5 | 1.2 | 1.7 | 1.3 | 1.5 | 1.0 | 1.0 |

- In the two periods of 20 s without a refusal, writes took 153 and 176 ms. In most others, writes at every site waited up to 1.2 s.
- The same work took from 1.0 to 1.7 cores. Singapore lost almost no time, but was the slowest, and its profile is mostly functions that miss the processor's cache.
  It and milan reported that they executed too slowly. So one slow executor probably throttles all sites, where six others could go on without it. That is not traced.

The power losses were repeated on those 12 million keys. **Again no acknowledged write was lost, and no answer was wrong,** in 4.7 million writes. The five nodes that ran at the end had equal digests.

- **A node took 11 to 22 s to open,** against the target of 5. With that, an outage of 15 s exceeded the log that its peers keep, so it needed a snapshot.
- **Three receivers stopped with a full disk.** A transfer sends only the difference, but still writes a whole second copy, and 8 GiB do not hold 4.7 and 3.0 and the changes.
  That is less disk than the manual asks for. They stopped as documented. Singapore's next transfer took 60 s.
- After the loss at all sites, writes resumed about 25 s after the restart. Until then 276,000 commands had no reply within 5 s, although the manual promises one in 4 s. The cause is not known.

Next, in this order: leave out a voter whose executor limits the others; keep enough log for a restart; install a difference on the receiver's own layers.
The final runs need larger disks. Both runs together used 18 core-hours.
