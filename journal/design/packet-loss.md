# Frequent packet loss

This continues [second-path.md](second-path.md), which chose a reactive relay for a loss of 0.01%.

## Problem

With 1% loss on every link of ring7, writes took 212 ms instead of 128. The target is 150.
A link sends 200 to 500 packets a second, and each loss stalls it for a round trip, so some link that a write needs is nearly always stalled.
The reactive relay hardly acts then, since the last retransmission counts as the link's usual tail delay.

## Options

The node simulator, in which a lost packet arrives a round trip late, at 600 writes a second. Mean write in ms, and traffic relative to the first cell, from one run each:

| Permanent relays of each link | Flushes as usual | At least 5 ms apart | At least 10 ms apart |
| --- | --- | --- | --- |
| 0 | 206; 1.0 | 198; 0.9 | 176; 0.6 |
| 1 | 159; 1.6 | 151; 1.3 | 147; 0.9 |
| 2 | 153; 2.0 | 145; 1.8 | 147; 1.1 |
| 5 | | 149; 2.8 | |

I expected redundancy alone to help most. But copies are packets too, and each can stall its link. Sending fewer is worth 30 ms by itself, and one relay 47 ms.
Both now apply to each link on which its receiver finds frequent retransmissions.

A fixed interval of 8 ms came first. A sixteenth of the round trip is as good on ring7, and [better on long links](../bugs/failover-on-long-links-fails-commands.md).
Shorter intervals for votes that a client waits for, a second relay, and a reactive relay beside the permanent one each gained at most 2 ms more, and were not kept.
Datagrams with forward error correction would avoid the stalls altogether. They need their own encryption, congestion control and firewall rules, and were not built.

## Results

Seven real processes with injected loss, at 700 holds a second. The first two rows alternated three times on five cores of a busy machine, with 0.1 to 0.25 stolen CPU s a second over its 32 cores.

| Build | Mean of 15 s, ms | After the first 3 s | Replication MB/s | Cores |
| --- | --- | --- | --- | --- |
| 04962e75 | 202, 204, 204 | 203, 205, 206 | 4.8 | 1.27 to 1.36 |
| Messages 8 ms apart | 156, 155, 156 | 152, 151, 152 | 6.9 to 7.0 | 1.25 to 1.32 |
| A sixteenth of the round trip, on a quiet machine | 159, 155 | 155, 153 | | |

**The target is missed by 5 to 9 ms** on real processes. Without loss the traffic is 3.8 MB/s. With 1% on one site's links, writes elsewhere take 134 and 137 ms, from 150.
`TestPacketLossOnEveryLinkAddsLittleLatency` has 144 to 148 ms after the first 3 s, at 300 writes a second.

At 9,000 simulated writes a second, messages have several packets. The mean then falls only from 283 to 212 ms, for 37% more bytes.

No run had real packet loss, since the kernel lacked `netem`. The model omits TCP's congestion response, and that a sparse link detects a loss later.
