# Congestion control on peer connections

## Problem

On 35 machines with delays in the network, cold writes had a p99 of 2.0 to 2.3 floors, against 1.1 with injected delays. I had blamed time stolen by other guests, which was large and
easy to see. That explanation was never tested, and for the p99 it was wrong.

## How it was found

1. Each node's latency histogram and stolen time were sampled every 5 s. In windows in which no replica of a partition lost over 10%, 2.2% of the writes still took over 1.5 floors.
   Every such window had some, so the cause was periodic.
2. There were no retried proposals, no syncs above 50 ms, and almost no TCP retransmissions. My guess was the store's flush, every 4 s at each replica.
3. A build that logged long steps, long syncs, store flushes and gaps between a peer's messages ruled that out. Most long gaps were on one link at a time, came two or three in a row, and each
   lasted about that link's round trip less 10 ms.

That is a sender with a window of four packets. The machines' default was BBR, whose `PROBE_RTT` state holds such a window for 200 ms and a round trip, every 10 s. A link carries 200 to 500 small packets
a second, so it needs a window of about 60. A partition has 42 directed links, so one of them was stalled at almost any time. Injected delays cannot show this, because TCP then sees the round trip of loopback.

## Options

| Option | Verdict |
| --- | --- |
| Document a `sysctl` | A default that doubles the p99 is not fixed by a note |
| Rely on [the second path](second-path.md) | It was active, and did not hide the stalls. It starts after 15 ms plus the link's recent jitter, and then needs a round trip to the relay |
| CUBIC, or else Reno, through `TCP_CONGESTION` (09c4467; removed in 37dfc6b) | It removes the stalls, but collapses under loss; see below |
| BBR, switched to Reno and back every 7.5 s (chosen) | That resets the age of its minimum round trip and keeps the window, so `PROBE_RTT` never starts |

## Result

35 machines of 4 cores, 60 million keys, the full rates, on one cluster within 45 minutes. The nodes ran as root, so Reno was not measured.

| | BBR | CUBIC |
| --- | --- | --- |
| 36 s, at the clients | 1.158 / 1.99 | 1.121 / 1.38 |
| 10 minutes, at the clients | 1.176 / 2.32, 6,899 refused | 1.123 / 1.45, none refused |
| The same at the replicas, against measured round trips | 1.087; p99 between 1.5 and 2 | 1.062; p99 between 1.25 and 1.5 |
| Twice the rates | 1.39 / 3.4, 2.8% refused | 1.29 / 2.8, 1.5% refused |
| Slowest write elsewhere in the 2 s after a site is killed | 433 ms | 341 ms |

One machine stood by for much of the BBR run of 10 minutes, so that pair overstates the gain; the first pair is the fairer one.

What remains follows the stolen time. At the replicas, by the worst machine of a partition in each window of 5 s:

| Stolen | Windows | Mean | p99 |
| --- | --- | --- | --- |
| Under 3% | 4 | 1.038 | Under 1.125 |
| 3 to 10% | 46 | 1.048 | Under 1.25 |
| 10 to 20% | 238 | 1.053 | Under 1.25 |
| 20 to 40% | 220 | 1.060 | Under 1.25 |
| Over 40% | 92 | 1.097 | 1.5 to 2 |

The clients see 0.06 floors more. A `PING` from a generator to a node of its site took 1.7 to 10 ms through the tunnels, the generators were 0.9 ms late, and replies on a connection wait for each other.

## CUBIC was the wrong cure

I had published CUBIC's figures before I checked what it costs. Those machines had an MTU of 60,000, which hides a small window. With 1,500, seven machines and one partition's full load, the mean write and the p99
of each second were, in ms:

| | No loss | 0.01% | 0.1% |
| --- | --- | --- | --- |
| CUBIC; three of seven generators did not start | 139 to 145; p99 162 to 206 | 140 to 148 | Latency grew for 7 s, and then nothing committed |
| BBR | 135 to 193; p99 167 to 492 | 136 to 193 | 163 to 225; nothing failed |
| BBR with restarts | 132 to 138; p99 163 to 181 | 134 to 140 | 157 to 212; nothing failed |

The boundaries between the columns are known to a few seconds. A link carries about 6 Mbit/s, and a loss-based window allows about a third of that at 0.1% loss and 200 ms. So the change would have turned
a slow p99 into an outage, and hosts whose default is CUBIC had that risk all along. The node now asks for BBR. Eight seconds after the loss ended, the last run refused 37,619 commands while one
machine, which had lost 20% of its time, stood by.

With restarts, another cluster of 35 machines took 1.133 / 1.62 floors for ten minutes with no failure, and 1.063 at the replicas, as with CUBIC. Five replicas stood by at some time in that run or the overload after it.

## Not done

- Admission did not react to a link that is too slow, so the backlog grew until every write timed out. It does now; see [slow-links.md](slow-links.md).
- A restart keeps BBR in its start-up phase for longer, which is less considerate to other traffic on a congested path. That was not measured.
- The first second of a load after idleness averages 170 to 240 ms with either algorithm; slow start and dormancy are the likely causes.
