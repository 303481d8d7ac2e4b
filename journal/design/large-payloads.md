# Large payloads on slow links

## Problem

In the simulator at 358d835, one site that sent 900 kB every 3 s on links of 10 Mbit/s raised the mean write of the other six to 449 ms. The value was one message of 720 ms.
The sender's closes waited behind it, and every write waits for every origin's closes. With a timestamp already assigned, the value was also closed over, and sent again.

## Options

| Option | Result |
| --- | --- |
| Split frames in the transport | Not built. Headers would pass, but a close says nothing until the proposals below it have arrived, so every later write still waits |
| Commit a hash, and fetch the value separately | Not built. A vote must mean that the value is on the voter's disk, so this changes the safety rules, the log and the census |
| **Send chunks before the timestamp, and refer to them in the proposal** | Chosen. It is compression of one link: the receiver rebuilds the whole proposal before anything else sees it, and the log is unchanged |

The origin waits until the chunks are sent, not until they are acknowledged. Links are ordered, so that saves a round trip. It does not wait for its slowest link, which gets the rest as chunks
of the proposal, as a relay or a replica that catches up does. A site with a delegate spreads to the delegate, and the delegate then to all.

A proposal finds its transfer by comparing bytes, since the stamp is only a prefix. That needs no field in the proposal, and cannot name the wrong bytes. A receiver takes only contiguous
chunks of one boot, and drops a message's proposals if a reference is incomplete. Each message states how much of each transfer its sender holds, so a loss does not restart one.

## Results

`TestLargeValuesOnSlowLinksDoNotDelayOtherOperations`, in simulated time, with each of the seven sites as the sender:

| Measure | Result |
| --- | --- |
| Writes at the other six, mean / p99 in floors | 1.02 to 1.04 / 1.20 to 1.29 |
| Reads there | 1.02 to 1.05 / 1.04 to 1.30 |
| The large write | 857 to 909 ms, of which 720 are transmission |
| The large write with chunks turned off, from Tokyo | Not acknowledged |

At 1 Mbit/s the value cannot arrive within its deadline. It is now refused without an attempt, and the slowest operation elsewhere takes 161 ms instead of 263.

## Cost

An idle link has a small budget, which grows by a quarter with each chunk. With `redis-benchmark` on a local ring7 cluster of a busy machine, a lone write of 1 MB took a median of 137 to 153 ms before,
and takes 148 ms; the slowest of four took 192 ms. Ten connections wrote 19 such values a second against 21, and 1,290 values of 20 kB either way, in three clusters that ran at the same time.
Real round trips add to the first value after an idle period, because the budget grows only with acknowledged bytes. That was not measured.

## What failed

- **The budget of the last message was stale.** A value that was submitted just after a link slowed down was issued at once, and other sites waited 2.3 s. The budget is now read for each large payload.
- **I reported a spread of over 100 ms as a link delay**, so that admission would see an excess of large values. The ramp-up of an idle fast link takes that long on a busy machine. Admission then cut its limit,
  and a bulk load got `-OVERLOADED` in 6 of 11 runs. The bound is now the stall timeout, and a link with a transfer gets a message in every flush. Before the latter, the lone write took 163 to 174 ms.

## Not solved

- No older mechanism could be deleted. Key hashes are not split, and neither are the router's frames, so a long message can still make a site look silent. The issue budget and the allowance on slow links serve bursts of small proposals.
- Data that has its timestamp when the links collapse still delays everyone. After a fall from 800 to 1 Mbit/s at that moment, the slowest operation elsewhere took 1.8 s behind one value of 900 kB,
  whose last 132 kB were unsent, and 2.3 to 2.5 s behind 90 values of 10 kB, with or without chunks.
- At a delegate, a large value delays the later writes of the site that forwarded it.
