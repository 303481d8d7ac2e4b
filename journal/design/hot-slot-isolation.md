# Other shows beside an overloaded one

## Problem

Sixteen pipelines at each site overloaded one show. A connection with 40 holds a second on other shows had 8 to 22% of them refused, and the rest took three floors.
Shares were by connection, so a crowd had nearly all of them. And the limiter keeps 67 ms or more of backlog at every replica, behind which every write waits.

## Fair shares

The queue is deficit round robin over slots, and over sessions within a slot. A session waits at the slot of its oldest operation. A queue for each pair of slot and session
would need rules for reads of several slots, and gain nothing, since replies are in order.

The throttle let a session below half of an equal share overdraw. With hundreds of quiet slots an equal share is one command, so the threshold is now half of the count that the average command sees.

## Latency

The node simulator, ring7, 180 µs for an execution, 14,000 hot writes offered a second, steady state, one run each:

| Variant | Hot writes a second | Other shows, floors |
| --- | --- | --- |
| Before | 4,700 | 5.2 / 7.4, and 33 to 63% refused |
| Fair shares alone | 4,250 | 4.4 / 5.6 |
| A fixed limit of 100, 140, 170 units | 2,000, 3,500, 4,200 | 1.45 / 2.2, 1.4 / 2.1, 1.55 / 2.1 |
| A rate for each slot; congested for 20, 30, 45% of the time | 3,500, 3,800, 4,050 | 1.14 / 1.33, 1.16 / 1.37, 1.21 / 1.45 |

No limit on the work in flight is fast: replies release the next writes in bursts, and quiet writes wait for a reply too. A rate spreads the hot writes, and leaves the limit free for the others.

Wrong guesses:

- Regulating the second most congested voter. On real processes some node is nearly always preempted, so the goodput fell to 7,000 of 26,000. The sites also kept their initial ratio of rates.
  Each site now regulates its own congestion, and the sites average their rates.
- A decrease three times as fast as the increase, for the same reason.
- That nothing else depended on the backlog. Near saturation the busiest replica stalls three times as long as the median, and it became a learner in 4 of 12 runs. With a higher threshold during pacing, that was 1 of 48.

Pacing starts only at saturation. An earlier start would delay the opening of a sale that fits.

## Real processes

Seven nodes on five cores, three alternating runs of 16 s including the onset. The holds expire after 5 s. The machine's load average was 60 to 115 from other work, and stolen time was not recorded.

| Variant | Quiet holds refused, % | Their mean, ms | Hot holds a second |
| --- | --- | --- | --- |
| Before | 20, 22, 18 | 362, 364, 384 | 12,800, 25,000, 19,400 |
| Fair shares alone | 4.1, 3.9, 2.3 | 368, 358, 327 | 15,200, 27,900, 17,100 |
| With pacing at 35% | 0.39, 0.11, 0.43 | 238, 245, 236 | 15,900, 15,500, 12,600 |

The remaining refusals probably followed each decrease of the limit, after which nothing starts for longer than the maximum wait. So each execution now reserves an eighth of its cost for slots with no waiting operation.
The rate also stayed at a fraction of the capacity for seconds after the onset, and now follows the throughput while the backlog drains. Three further alternating runs, at a load average of 55 to 85 and with under 1% of stolen time:

| Variant | Quiet holds refused, % | Their mean, ms | Hot holds a second |
| --- | --- | --- | --- |
| Before | 12, 13, 19 | 356, 328, 346 | 20,800, 20,100, 26,600 |
| With both (chosen) | 0, 0.43, 0.07 | 220, 239, 263 | 19,100, 20,400, 20,400 |

The reserve alone refused 0.2% and 0%. Those runs shared their cores with a fault test. A third, with holds of ten minutes, probably met an overload test there, and stalled for 3 s with 13% refused and 43 `-UNKNOWN`.

## What remains

The targets are 0.1%, 1.15 / 1.5 floors and 90% of the goodput. The simulator gives no refusal, 1.18 / 1.4 and 94% after the onset. Real processes on shared cores miss the latency.
The onset delays and refuses other shows until the work that was admitted before the first delay has been executed. The sweep of a hot show's expired holds is not paced.
